/* When a server may delete a standby with a consistent prefix ("Cached copies" in
 * docs/internals/copies.md): for a request (a drain, its age or a full file system), for idleness, and
 * for space, through restarts, a re-mirror, the loss of both members and an operator's promotion.
 * Properties:
 * - Once every answer from before the loss of the members has arrived, only an allocation deletes it.
 * - If the server knows of that loss, the allocation is a member's, no other copy is left, and the
 *   deletion makes enough room.
 * - No write or copy evicts it while its re-mirror asks for the reservation, and nothing deletes it
 *   once it is complete, because the cutover may have been committed.
 * The controller's view stands for the members' state. There is no clock, and the timeout of a
 * reservation's request ends that request. The standby and the disk's other copy take one unit each.
 * It leaves out the creation or growth of a replica that a committed config names, which may evict
 * any incomplete copy. */
#define EVICT_BY_REMEMBERED_HEALTH 1 /* A request does not wait for the controller's answer. */
#define EVICT_ON_ANY_ANSWER 2
#define RESOLVE_BEFORE_CONFIG 3      /* An answer decides the request before its promotion applies. */
#define WAITING_PROMOTION_IS_HEALTHY 4
#define DELETE_PROMOTION_WITHOUT_ROOM 5
#define DELETE_UNWRITTEN 6           /* A watermark of 0 counts as an empty copy. */
#define IGNORE_HEALTH_RANK 7
#define EVICT_IN_VAIN 8
#define STANDBY_EVICTS_LAST_COPY 9
#define EVICT_RESERVING 10
#define EVICT_COMPLETE 11
#ifndef BUG
#define BUG 0
#endif
#ifndef WITNESS
#define WITNESS 0 /* 1: a request deletes the standby. 2: a promotion completes after a wait. */
#endif
#define MAX_FREE_UNITS 2

/* The standby's state. */
#define STREAMING 0
#define CACHED 1
#define RESERVING 2
#define CANDIDATE 3
#define COMPLETE 4
#define MEMBER 5
#define DELETED 6
#define IS_INCOMPLETE (state < COMPLETE)

/* The controller's answers. A promotion's config comes without the mark of an unavailable volume. */
#define AVAILABLE 0
#define UNAVAILABLE 1
#define PROMOTED 2
chan answers = [2] of { byte };

bool are_members_lost, is_promotion_committed;
byte state, free_units, needed_units, answer;
bool is_for_member; /* Otherwise the allocation is another standby's. */
bool is_written, has_other_copy = true;
/* In the server's memory. */
bool is_known_unavailable, is_eviction_pending, is_promotion_waiting;
/* For the properties. */
byte outdated_answer_count;

#define MAY_BE_AVAILABLE (!are_members_lost || outdated_answer_count > 0)

inline delete_without_allocation() { assert(MAY_BE_AVAILABLE && WITNESS != 1); state = DELETED }

inline resolve_request() {
  if
  :: is_eviction_pending && IS_INCOMPLETE && (!is_known_unavailable || BUG == EVICT_ON_ANY_ANSWER) ->
     delete_without_allocation()
  :: else
  fi;
  is_eviction_pending = false
}

inline apply_promotion() {
  if
  :: free_units > 0 -> assert(WITNESS != 2 || !is_promotion_waiting); state = MEMBER
  :: free_units == 0 && BUG == DELETE_PROMOTION_WITHOUT_ROOM -> delete_without_allocation()
  :: else -> is_promotion_waiting = true; is_known_unavailable = (BUG != WAITING_PROMOTION_IS_HEALTHY)
  fi
}

/* The other copy is a cache of a healthy volume, so any allocation may evict it. */
#define IS_VICTIM \
  ((state == CACHED && (is_for_member || !is_known_unavailable || BUG == STANDBY_EVICTS_LAST_COPY)) || \
   (is_for_member && (state == STREAMING || (state == RESERVING && BUG == EVICT_RESERVING) || \
                      (state == COMPLETE && BUG == EVICT_COMPLETE))))

inline allocate() {
  do
  :: free_units < needed_units && has_other_copy -> has_other_copy = false; free_units++
  :: free_units < needed_units && IS_VICTIM &&
     (!is_known_unavailable ||
      ((!has_other_copy || BUG == IGNORE_HEALTH_RANK) &&
       (free_units + 1 >= needed_units || BUG == EVICT_IN_VAIN))) ->
     assert(state != RESERVING && state != COMPLETE);
     assert(!is_known_unavailable || (is_for_member && !has_other_copy && free_units + 1 >= needed_units));
     state = DELETED; free_units++
  :: else -> break
  od;
  if :: free_units >= needed_units -> free_units = free_units - needed_units :: else fi;
  needed_units = 0; is_for_member = false
}

init {
  if :: is_written = true :: skip fi;
  do
  :: state >= MEMBER -> break
  :: atomic { !are_members_lost -> are_members_lost = true; outdated_answer_count = len(answers) }
  /* The operator promotes only a standby that its server has listed. */
  :: atomic { is_known_unavailable && IS_INCOMPLETE -> is_promotion_committed = true }
  :: atomic { nfull(answers) ->
       answers ! (is_promotion_committed -> PROMOTED : (are_members_lost -> UNAVAILABLE : AVAILABLE)) }
  :: atomic { state < MEMBER && nempty(answers) ->
       answers ? answer;
       is_known_unavailable = (answer == UNAVAILABLE);
       if :: BUG == RESOLVE_BEFORE_CONFIG -> resolve_request() :: else fi;
       if :: answer == PROMOTED && IS_INCOMPLETE -> apply_promotion() :: else fi;
       resolve_request();
       if :: outdated_answer_count > 0 -> outdated_answer_count-- :: else fi;
       answer = 0 }
  /* A restart. */
  :: atomic { state < MEMBER ->
       do :: answers ? _ :: empty(answers) -> break od;
       outdated_answer_count = 0;
       is_known_unavailable = false; is_eviction_pending = false; is_promotion_waiting = false;
       if :: state == RESERVING -> state = CACHED :: else fi }

  /* A request for an eviction. */
  :: atomic { IS_INCOMPLETE ->
       if
       :: BUG == EVICT_BY_REMEMBERED_HEALTH && !is_known_unavailable -> delete_without_allocation()
       :: else -> is_eviction_pending = true
       fi }
  /* No source has continued the copy. */
  :: atomic { IS_INCOMPLETE && state != CACHED ->
       if :: BUG == DELETE_UNWRITTEN && !is_written -> delete_without_allocation() :: else -> state = CACHED fi }

  /* The steps of a re-mirror. Its BeginCopy cancels a request. */
  :: atomic { !are_members_lost && state <= CACHED -> state = RESERVING; is_eviction_pending = false }
  :: atomic { state == RESERVING && free_units > 0 -> free_units--; state = CANDIDATE }
  :: atomic { !are_members_lost && state == CANDIDATE -> state = COMPLETE }

  :: atomic { state < MEMBER && free_units < MAX_FREE_UNITS -> free_units++ }
  :: atomic { state < MEMBER ->
       select(needed_units : 1 .. MAX_FREE_UNITS + 1);
       if :: is_for_member = true :: skip fi;
       allocate() }
  od
}
