/*
 * One group snapshot of two volumes ("Groups" in docs/internals/snapshot-protocol.md). An application begins
 * each write after the last one was acknowledged, so a cut is consistent if it has a prefix of them.
 * A volume is one pair that never loses a record, which `replication` provides. The agent restarts
 * or reopens a volume, a detached volume is attached and written elsewhere, and the controller's
 * leader fails between the commits of one decision.
 */

#ifndef MAX_ATTEMPT
#define MAX_ATTEMPT 3
#endif
#ifndef MAX_WRITE_COUNT
#define MAX_WRITE_COUNT 2
#endif
#ifndef MAX_FAULT_COUNT
#define MAX_FAULT_COUNT 2
#endif

#define CUT_IN_TURN 1
#define JOIN_COMPLETE_ATTEMPT 2
#define CUT_ONLY_AT_MARKERS 3
#define ACCEPT_ANY_CLIENT 4
#define ACCEPT_FIRST_SERVER_CUT 5
#define IGNORE_ATTACHMENTS 6
#define IGNORE_ATTEMPT_ID 7
#define SKIP_ROLL_FORWARD 8
#ifndef BUG
#define BUG 0
#endif

#define has(set, index) (((set) >> (index)) & 1)
#define for_both(test) (test(0) && test(1))

mtype = { ABSENT, PENDING, LISTED, DROPPED, CLIENT_CUT, FIRST_CUT, SECOND_CUT };

/* The volumes' records. An attempt's number is also each volume's snapshot id. */
mtype state[2] = ABSENT;
byte attempt[2], probe[2], listed_writes[2];
bool is_cut_by_client[2], is_attached[2] = true, has_attachment_changed[2];

/* The leader's decision, and the volumes whose commit of it is in flight. */
mtype decision;
byte uncommitted, last_attempt;

/* The servers. Writes are sets of their numbers. */
byte writes[2], cut_id[2], cut_writes[2], cut_client_id[2], unchanged_since[2];
bool is_written_since_cut[2];

/* The agent. A client id also names the object that an attempt's volumes share. */
byte announced_id[2], joined_client_id[2], named_id[2], named_client_id[2];
byte table_attempt, table_client_id, table_volumes, last_client_id;
short complete_client_ids;

byte write_count, fault_count;

inline cut(id, client_id) {
  if
  :: id > cut_id[volume] ->
     unchanged_since[volume] = (is_written_since_cut[volume] -> 0 : cut_id[volume]);
     cut_id[volume] = id;
     cut_writes[volume] = writes[volume];
     cut_client_id[volume] = client_id;
     is_written_since_cut[volume] = false
  :: else
  fi
}

inline poll_attempt() {
  if
  :: joined_client_id[volume] != 0 &&
     (has(complete_client_ids, joined_client_id[volume]) || BUG == CUT_IN_TURN) ->
     named_id[volume] = announced_id[volume];
     named_client_id[volume] = joined_client_id[volume]
  :: else
  fi
}

inline apply_write() {
  writes[volume] = writes[volume] | (1 << write_count);
  is_written_since_cut[volume] = true;
  write_count++
}

inline close_volume(index) {
  announced_id[index] = 0;
  joined_client_id[index] = 0;
  named_id[index] = 0;
  named_client_id[index] = 0
}

active [2] proctype Volume() {
  byte volume = _pid;
  do
  :: d_step {
      is_attached[volume] && write_count < MAX_WRITE_COUNT ->
      poll_attempt();
      if
      :: BUG != CUT_ONLY_AT_MARKERS -> cut(named_id[volume], named_client_id[volume])
      :: else
      fi;
      apply_write()
    }
  /* A marker. */
  :: d_step { is_attached[volume] -> poll_attempt(); cut(named_id[volume], named_client_id[volume]) }
  /* The client hears of the attempt. */
  :: d_step {
      state[volume] == PENDING && is_cut_by_client[volume] &&
      attempt[volume] > announced_id[volume] ->
      announced_id[volume] = attempt[volume];
      if
      :: table_attempt != attempt[volume] ->
         table_attempt = attempt[volume];
         table_volumes = 0;
         last_client_id++;
         table_client_id = last_client_id
      :: else
      fi;
      joined_client_id[volume] = table_client_id;
      table_volumes = table_volumes | (1 << volume);
      if
      :: table_volumes == (is_attached[0] | is_attached[1] << 1) ->
         complete_client_ids = complete_client_ids | (1 << table_client_id);
         table_attempt = (BUG == JOIN_COMPLETE_ATTEMPT -> table_attempt : 0)
      :: else
      fi
    }
  :: d_step { state[volume] == PENDING && !is_cut_by_client[volume] -> cut(attempt[volume], 0) }
  :: d_step { fault_count < MAX_FAULT_COUNT -> fault_count++; close_volume(volume) }
  /* Another host attaches the volume, writes and detaches it. A record has one change at a time. */
  :: d_step {
      !is_attached[volume] && !has(uncommitted, volume) && write_count < MAX_WRITE_COUNT ->
      has_attachment_changed[volume] = true;
      apply_write()
    }
  /* The volume's commit of the leader's decision. */
  :: d_step {
      has(uncommitted, volume) ->
      uncommitted = uncommitted & ~(1 << volume);
      if
      :: decision == LISTED ->
         assert(cut_id[volume] == attempt[volume]);
         state[volume] = LISTED;
         listed_writes[volume] = cut_writes[volume]
      :: decision == DROPPED -> state[volume] = DROPPED
      :: else ->
         state[volume] = PENDING;
         probe[volume] = (decision == SECOND_CUT -> attempt[volume] : 0);
         attempt[volume] = last_attempt;
         is_cut_by_client[volume] = decision == CLIENT_CUT && is_attached[volume];
         has_attachment_changed[volume] = false
      fi;
#define LISTED_WRITES (listed_writes[0] | listed_writes[1])
      assert(state[0] != LISTED || state[1] != LISTED || (LISTED_WRITES & (LISTED_WRITES + 1)) == 0);
      assert(state[1 - volume] != LISTED || state[volume] == LISTED);
#ifdef WITNESS
      assert(state[0] != LISTED || state[1] != LISTED || cut_client_id[0] == 0 ||
             LISTED_WRITES != 1 || write_count < 2)
#endif
    }
  od
}

#define is_pending(index) (state[index] == PENDING)
#define is_cut(index) (cut_id[index] == attempt[index])
#define keeps_attachment(index) (!has_attachment_changed[index] || BUG == IGNORE_ATTACHMENTS)
#define has_client_cut(index) (!is_cut_by_client[index] || cut_client_id[index] != 0)
#define is_unchanged(index) (probe[index] != 0 && unchanged_since[index] == probe[index])
#define HAS_CLIENT (is_cut_by_client[0] || is_cut_by_client[1])
#define HAS_ONE_CLIENT (!is_cut_by_client[0] || !is_cut_by_client[1] || \
                        cut_client_id[0] == cut_client_id[1] || BUG == ACCEPT_ANY_CLIENT)
#define IS_CURRENT ((attempt[0] == attempt[1] || BUG == IGNORE_ATTEMPT_ID) && for_both(keeps_attachment))
#define IS_CONSISTENT (HAS_CLIENT -> for_both(has_client_cut) && HAS_ONE_CLIENT \
                                   : for_both(is_unchanged) || BUG == ACCEPT_FIRST_SERVER_CUT)

inline decide(kind) {
  decision = kind;
  uncommitted = (last_attempt == 0 -> 3 : is_pending(0) | is_pending(1) << 1);
  last_attempt = last_attempt + (kind != LISTED && kind != DROPPED)
}

active proctype Controller() {
  do
  :: d_step { last_attempt == 0 -> is_attached[1] = false }
  :: d_step { last_attempt == 0 -> decide(CLIENT_CUT) }
  :: d_step { uncommitted != 0 && fault_count < MAX_FAULT_COUNT -> fault_count++; uncommitted = 0 }
  :: d_step {
      uncommitted == 0 && is_pending(0) != is_pending(1) ->
      decide(((state[0] == LISTED || state[1] == LISTED) && BUG != SKIP_ROLL_FORWARD -> LISTED : DROPPED))
    }
  :: d_step {
      uncommitted == 0 && for_both(is_pending) ->
      if
      :: IS_CURRENT && for_both(is_cut) && IS_CONSISTENT -> decide(LISTED)
      :: last_attempt == MAX_ATTEMPT
      /* The client's timeout. */
      :: IS_CURRENT && !for_both(is_cut) && HAS_CLIENT -> decide(FIRST_CUT)
      :: IS_CURRENT && !for_both(is_cut)
      :: IS_CURRENT && !HAS_CLIENT && probe[0] == 0 -> decide(SECOND_CUT)
      :: else -> decide(CLIENT_CUT)
      fi
    }
  /* The agent restarts. */
  :: d_step {
      fault_count < MAX_FAULT_COUNT ->
      fault_count++;
      close_volume(0);
      close_volume(1);
      table_attempt = 0
    }
  od
}
