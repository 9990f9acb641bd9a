/* Retained images (docs/operating/former-members.md): one block on three servers, one of which has bit rot.
 * Writes may stay unacknowledged, either member may copy onto the third server's former member, and
 * a copy may stop, or lose its source for good. Its source may be a promoted member.
 * Properties: no copy or deletion destroys the last intact copy of the acknowledged content; a pair
 * that has lost the block finds that copy; and a repair never returns other content.
 * A write's value is also its version and its checksum, and 0 stands for zeros. From `history` it
 * takes that a cutover keeps every acknowledged write. A cached copy is not evicted here. */
#define REUSE_IN_PLACE 1          /* No image, and an unacknowledged write's checksum rules a block out. */
#define DELETE_AT_CUTOVER 2
#define RELEASE_BY_SOURCE 3       /* The source's word alone deletes an image. */
#define FORGET_UNCOMMITTED 4      /* An image lacks its uncommitted ranges. */
#define SEARCH_ONLY_BY_CHECKSUM 5 /* An image lacks its sequence numbers. */
#define NO_IMAGE_BEFORE_MARKER 6
#define PROMOTION_FORGETS_CUTOVERS 7
#ifndef BUG
#define BUG 0
#endif
#ifndef MAX_WRITE_COUNT
#define MAX_WRITE_COUNT 3
#endif
#ifndef MAX_CUTOVER_COUNT
#define MAX_CUTOVER_COUNT 3
#endif
#define ROTTING_NODE 0
#define NONE 255

typedef Block {
  bool exists;
  byte value;          /* Of a bad block, the checksum, or NONE. */
  bool is_bad;
  byte version;        /* The last write that the pair committed, or NONE for a copy's data. */
  bool is_uncommitted; /* `value` is a later write. */
  bool is_inherited    /* It has a mark that a cutover has carried. */
}
/* The replicas of the three nodes, and then their images. */
Block blocks[6];
byte members[2], spare = 2, lost_node = NONE;
byte acknowledged, write_count, cutover_count, side, index;
bool is_paired = true, is_former, was_former, may_hold_missing, is_copying, is_installed, had_copy;
bool has_replaced[3];
bool is_forgotten[3]; /* The members' history lacks the cutover that removed this node's image. */

#define SOURCE blocks[members[side]]
#define PRIMARY blocks[members[0]]
#define MIRROR blocks[members[1]]
#define TARGET blocks[spare]
#define IS_INTACT(i) (blocks[i].exists && !blocks[i].is_bad)
#define HOLDS(i) (IS_INTACT(i) && blocks[i].value == acknowledged)
#define HAS_COPY (HOLDS(0) || HOLDS(1) || HOLDS(2) || HOLDS(3) || HOLDS(4) || HOLDS(5))
#define IS_UP(member) (members[member] != lost_node)
#define RELEASES(member) (IS_UP(member) && !blocks[members[member]].is_inherited)
#define IS_WHOLE (is_paired && !PRIMARY.is_bad && !MIRROR.is_bad)
#define IS_LOST (is_paired && PRIMARY.is_bad && MIRROR.is_bad)
/* A former member or an image. A block of any other replica matches only by its checksum. */
#define HAS_HISTORY(i) (((i) > 2 && !is_forgotten[(i) % 3] && BUG != SEARCH_ONLY_BY_CHECKSUM) || \
                        ((i) == spare && is_former))
#define MATCHES(i) (IS_INTACT(i) && (blocks[i].value == PRIMARY.value || \
                    (HAS_HISTORY(i) && blocks[i].version == PRIMARY.version && !blocks[i].is_uncommitted)))
/* Only an export reaches a block that has neither a checksum nor a version. */
#define IS_FINDABLE(i) (HOLDS(i) && blocks[i].version != NONE)

inline set_block(i, new_value, new_version) {
  blocks[i].exists = true; blocks[i].value = new_value; blocks[i].version = new_version;
  blocks[i].is_bad = false; blocks[i].is_uncommitted = false; blocks[i].is_inherited = false
}
inline copy_block(target, source) {
  blocks[target].exists = true; blocks[target].value = blocks[source].value;
  blocks[target].is_bad = blocks[source].is_bad; blocks[target].version = blocks[source].version;
  blocks[target].is_uncommitted = blocks[source].is_uncommitted;
  blocks[target].is_inherited = blocks[source].is_inherited
}
inline erase_block(i) { set_block(i, 0, 0); blocks[i].exists = false }
inline delete_image(node) {
  /* Between two members that are up, an intact later write may take effect instead. */
  had_copy = HAS_COPY && !(RELEASES(0) && RELEASES(1) && (!PRIMARY.is_bad || !MIRROR.is_bad));
  erase_block(3 + node); has_replaced[node] = false; is_forgotten[node] = false;
  was_former = was_former && !(node == spare && RELEASES(0) && RELEASES(1));
  assert(HAS_COPY || !had_copy);
  had_copy = false
}
inline store_acknowledged() {
  set_block(members[0], acknowledged, acknowledged); set_block(members[1], acknowledged, acknowledged)
}
inline end_copy() { is_copying = false; is_installed = false; was_former = false; side = 0 }

inline begin_copy() {
  if
  :: is_former && BUG != REUSE_IN_PLACE &&
     (!RELEASES(side) || SOURCE.is_uncommitted || may_hold_missing) ->
     /* The model has one image for each node, so a run that needs a second one ends here. */
     !blocks[3 + spare].exists;
     copy_block(3 + spare, spare);
     if
     :: BUG == FORGET_UNCOMMITTED -> blocks[3 + spare].is_uncommitted = false
     :: else
     fi
  :: else
  fi;
  was_former = is_former;
  TARGET.version = NONE; is_former = false; may_hold_missing = false; is_copying = true
}

inline install_block() {
  /* A later write may replace the block of a released replica, and that of any once it is decided. */
  had_copy = HAS_COPY && (SOURCE.is_bad || (was_former && lost_node == NONE));
  if
  :: SOURCE.is_bad && IS_INTACT(spare) && TARGET.value == SOURCE.value -> SOURCE.is_bad = false
  :: SOURCE.is_bad && IS_INTACT(spare) && TARGET.value != SOURCE.value &&
     (SOURCE.value == NONE || (SOURCE.is_uncommitted && BUG != REUSE_IN_PLACE)) &&
     BUG != NO_IMAGE_BEFORE_MARKER ->
     if
     :: IS_INTACT(3 + spare) && blocks[3 + spare].value == TARGET.value
     :: !blocks[3 + spare].exists -> copy_block(3 + spare, spare)
     fi;
     has_replaced[spare] = true
  :: else
  fi;
  copy_block(spare, members[side]);
  TARGET.version = NONE; is_installed = true;
  assert(HAS_COPY || !had_copy);
  had_copy = false
}

inline cut_over() {
  /* The cutover commits an intact write, and leaves a lost one undecided. */
  if
  :: TARGET.is_bad -> SOURCE.is_inherited = true; copy_block(spare, members[side])
  :: else -> acknowledged = TARGET.value;
     TARGET.version = acknowledged; SOURCE.version = acknowledged;
     TARGET.is_uncommitted = false; SOURCE.is_uncommitted = false;
     TARGET.is_inherited = SOURCE.is_inherited
  fi;
  may_hold_missing = SOURCE.is_inherited;
  index = members[1 - side]; members[0] = members[side]; members[1] = spare; spare = index; index = 0;
  is_former = true; is_paired = true; cutover_count++;
  end_copy();
  if
  :: BUG == DELETE_AT_CUTOVER -> delete_image(members[1])
  :: else
  fi
}

active proctype zone() {
  atomic { members[1] = 1; set_block(0, 0, 0); set_block(1, 0, 0) }
end:
  do
  :: atomic { /* A write reaches the primary, and removes its mark. */
       is_paired && !PRIMARY.is_uncommitted && write_count < MAX_WRITE_COUNT ->
       write_count++; set_block(members[0], write_count, PRIMARY.version); PRIMARY.is_uncommitted = true;
       if
       :: acknowledged = write_count; store_acknowledged()
       :: is_paired = false
       fi }
  :: atomic { is_paired -> is_paired = false }
  :: atomic { /* Bit rot may also destroy the checksum. */
       IS_INTACT(ROTTING_NODE) -> blocks[ROTTING_NODE].is_bad = true;
       if
       :: blocks[ROTTING_NODE].value = NONE
       :: skip
       fi }
  :: atomic { IS_INTACT(3 + ROTTING_NODE) -> blocks[3 + ROTTING_NODE].is_bad = true }
  :: atomic { !is_paired && !is_copying && spare != lost_node && cutover_count < MAX_CUTOVER_COUNT ->
       if
       :: IS_UP(0) -> side = 0
       :: IS_UP(1) -> side = 1
       fi;
       begin_copy() }
  :: atomic { is_copying && !is_installed -> install_block() }
  :: atomic { is_installed -> cut_over() }
  :: atomic { /* The peer that a promotion has replaced supplies blocks only by their checksums. */
       is_installed -> cut_over(); TARGET.version = NONE;
       for (index : 0 .. 2) { is_forgotten[index] = BUG == PROMOTION_FORGETS_CUTOVERS && blocks[3 + index].exists }
       index = 0 }
  :: atomic { is_copying -> end_copy() }
  :: atomic { is_copying && lost_node == NONE ->
       lost_node = members[side]; erase_block(lost_node); erase_block(3 + lost_node); end_copy() }
  :: atomic { /* Both members release a former member, which stays as a cached copy, or an image. */
       is_former && RELEASES(0) && RELEASES(1) ->
       is_former = false; may_hold_missing = false; TARGET.version = NONE }
  :: atomic { select(index : 0 .. 2);
       if
       :: blocks[3 + index].exists && (!has_replaced[index] || IS_WHOLE) &&
          ((RELEASES(0) && RELEASES(1)) ||
           (BUG == RELEASE_BY_SOURCE && is_copying && RELEASES(side))) -> delete_image(index)
       :: else
       fi;
       index = 0 }
  :: atomic { is_paired && (PRIMARY.is_bad || MIRROR.is_bad || PRIMARY.is_inherited) && !IS_LOST ->
       acknowledged = (PRIMARY.is_bad -> MIRROR.value : PRIMARY.value); store_acknowledged() }
  :: atomic { IS_LOST ->
       assert(MATCHES(0) || MATCHES(1) || MATCHES(2) || MATCHES(3) || MATCHES(4) || MATCHES(5) ||
              !(IS_FINDABLE(spare) || IS_FINDABLE(3) || IS_FINDABLE(4) || IS_FINDABLE(5)));
       select(index : 0 .. 5);
       if
       :: MATCHES(index) ->
          assert(blocks[index].value == acknowledged ||
                 (PRIMARY.is_uncommitted && blocks[index].value == PRIMARY.value));
          acknowledged = blocks[index].value; store_acknowledged()
       :: else
       fi;
       index = 0 }
  od
}
