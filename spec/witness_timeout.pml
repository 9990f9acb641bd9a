/*
 * The release of a restarted member whose peer stays down ("The witness timeout" in
 * docs/internals/replication.md). There is no clock, so the timeout may end at any moment. The operator's
 * statement may be false: the member's disk can go back to any earlier state. history.pml shows that
 * the peer's later writes are then kept.
 */

#define MAX_SEQUENCE 3
#define MAX_INCARNATION 3

#define IGNORE_MARK 1
#define SKIP_SURVEY 2
#define REUSE_SURVEY 3
#define RELEASE_UNVERIFIED 4
#define FORGET_EVICTED 5
#ifndef BUG
#define BUG 0
#endif

#define PROVEN 0
#define PRESUMED 1
#define UNVERIFIED 2
#define SUSPECT 3

byte acknowledged_sequence; /* The peer has all of these writes. */
byte last_sequence, integrity, incarnation;
bool is_registered = true, is_waived, is_peer_up = true;
byte mark, watermark; /* Of the controller and of the standby. Both lag. */
bool is_evicted; /* The standby's node then has its watermark, and no data. */
bool has_damaged_log; /* For the property. */

#define IDLE 0
#define SURVEYING 1
#define ANSWERED 2
byte phase, surveyed_incarnation, surveyed_watermark;
bool is_waiver_in_flight;
byte waiver_watermark;

#define is_paired (is_registered && is_peer_up && integrity == PROVEN)

inline restart() {
  integrity = (integrity == PROVEN -> PRESUMED : integrity);
  is_registered = false;
  is_waived = false;
  is_waiver_in_flight = false /* Its connection ends. */
}

active proctype Member() {
  do
  :: d_step { is_paired && last_sequence < MAX_SEQUENCE -> last_sequence++; acknowledged_sequence++ }
  :: d_step { is_paired -> watermark = last_sequence; is_evicted = false }
  :: d_step { is_evicted = true }
  :: d_step { is_registered && mark < last_sequence -> mark = last_sequence }
  :: d_step { incarnation < MAX_INCARNATION -> restart() }
  :: d_step { incarnation < MAX_INCARNATION && last_sequence > 0 -> restart(); last_sequence-- }
  :: d_step {
      incarnation < MAX_INCARNATION && last_sequence > 0 && integrity != SUSPECT ->
      restart();
      last_sequence--;
      integrity = UNVERIFIED;
      has_damaged_log = true
    }
  :: d_step {
      !is_registered ->
      is_registered = true;
      incarnation++;
      integrity = (last_sequence < mark && BUG != IGNORE_MARK -> SUSPECT : integrity)
    }
  :: d_step { is_peer_up = !is_peer_up }
  /* A rejoin, or a copy from the peer. */
  :: d_step {
      is_registered && is_peer_up ->
      last_sequence = acknowledged_sequence;
      integrity = PROVEN;
      is_waived = false;
      has_damaged_log = false
    }
  :: d_step {
      is_waiver_in_flight ->
      is_waiver_in_flight = false;
      if
      :: integrity != PROVEN && waiver_watermark > last_sequence -> integrity = SUSPECT
      :: else -> is_waived = integrity == PRESUMED || (integrity == UNVERIFIED && BUG == RELEASE_UNVERIFIED)
      fi;
      assert(!is_waived || (last_sequence >= mark && last_sequence >= watermark && !has_damaged_log))
    }
  od
}

active proctype Controller() {
  do
  :: d_step {
      phase == IDLE && is_registered && integrity != PROVEN && !is_peer_up ->
      phase = SURVEYING;
      surveyed_incarnation = incarnation
    }
  :: d_step {
      phase == SURVEYING ->
      phase = ANSWERED;
      surveyed_watermark = (BUG == SKIP_SURVEY || (is_evicted && BUG == FORGET_EVICTED) -> 0 : watermark)
    }
  :: d_step {
      phase == ANSWERED ->
      phase = IDLE;
      if
      :: is_registered && !is_peer_up && (incarnation == surveyed_incarnation || BUG == REUSE_SURVEY) ->
        is_waiver_in_flight = true;
        waiver_watermark = surveyed_watermark
      :: else
      fi
    }
  od
}
