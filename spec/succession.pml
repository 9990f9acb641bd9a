/*
 * Live clients of one attachment, and a restarted member that one of them verifies ("One writer" in
 * docs/internals/replication.md). The pair is one log here, and the disk may go back to any earlier state.
 */

#define CLIENT_COUNT 3

#define SKIP_CONTROLLER 1
#define IGNORE_MIN_NUMBER 2
#define IGNORE_LOCK 3
#define OFFER_WITHOUT_SEQUENCE 4
#ifndef BUG
#define BUG 0
#endif

#define NOBODY 0
#define UNKNOWN 3
#define get_lock(client) (client == 2 -> 2 : 1) /* Clients 0 and 1 never run at the same time. */
#define is_running(client) (client == 2 || client == lock_holder)

byte lock_holder;
byte writer_number, last_sequence, writer_lock = NOBODY;
byte image_number, image_sequence;
byte min_witness_number;
byte numbers[CLIENT_COUNT], acknowledged_sequences[CLIENT_COUNT];

#define has_rival(client) \
  (writer_number != 0 && writer_lock != NOBODY && writer_lock != get_lock(client) && \
   (BUG != IGNORE_LOCK || writer_lock == UNKNOWN))

active [CLIENT_COUNT] proctype Client() {
  do
  :: d_step { is_running(_pid) && numbers[_pid] == 0 && has_rival(_pid) ->
              min_witness_number = writer_number + 1 }
  :: d_step {
      is_running(_pid) && numbers[_pid] == 0 &&
      (!has_rival(_pid) || min_witness_number > writer_number || BUG == SKIP_CONTROLLER) ->
      writer_number++;
      numbers[_pid] = writer_number;
      writer_lock = get_lock(_pid);
      if
      :: BUG != OFFER_WITHOUT_SEQUENCE -> acknowledged_sequences[_pid] = last_sequence
      :: else
      fi
    }
  :: d_step {
      is_running(_pid) && numbers[_pid] != 0 && numbers[_pid] == writer_number && last_sequence < 4 ->
      last_sequence++;
      acknowledged_sequences[_pid] = last_sequence
    }
  /* The member restarts with the image, and takes this client as a witness, even before the
     client's first write is acknowledged. */
  :: d_step {
      is_running(_pid) && numbers[_pid] != 0 && numbers[_pid] >= image_number &&
      acknowledged_sequences[_pid] <= image_sequence &&
      (numbers[_pid] >= min_witness_number || BUG == IGNORE_MIN_NUMBER) ->
      assert(image_sequence == last_sequence)
    }
  od
}

active proctype Faults() {
  do
  :: d_step { image_number = writer_number; image_sequence = last_sequence }
  :: d_step { lock_holder = 1 }
  :: d_step { writer_lock = UNKNOWN }
  od
}
