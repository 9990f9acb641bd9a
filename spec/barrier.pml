/*
 * The source of a live migration holds a write whose client exits, and the destination reads that
 * block ("Failures" in docs/using/live-migration.md). The source's agent may take any time for each step.
 * With LACKS_AGENT_ID, a primary of release 0.4.0 does not wait for that agent's session until it
 * has a writer number.
 */

#define READ_WITHOUT_SESSION 1
#define REUSE_CHECK 2
#define IGNORE_EXIT 3
#define KEEP_UNANNOUNCED_WRITE 4
#ifndef LACKS_AGENT_ID
#define LACKS_AGENT_ID 0
#endif
#ifndef BUG
#define BUG 0
#endif

bool has_client = true;
bool is_write_unread = true; /* It is in the NBD socket. */
bool is_write_queued, has_barrier, is_written;
bool has_session = true;
bool has_number;
byte last_check, sent_check, received_check, passed_check;

active proctype Source() {
  do
  :: d_step { has_client = false }
  :: d_step { is_write_unread -> is_write_unread = false; is_write_queued = has_client }
  :: d_step { has_session -> has_number = true }
  :: d_step { is_write_queued && has_session && has_number -> is_write_queued = false;
              is_written = true; has_barrier = false }
  :: d_step { sent_check > received_check -> received_check = sent_check;
              has_barrier = is_write_queued && !has_client && BUG != IGNORE_EXIT }
  :: d_step { !has_barrier -> passed_check = received_check }
  /* A failover or an upgrade. */
  :: d_step { has_session = !has_session; sent_check = 0; received_check = 0; passed_check = 0;
              if
              :: LACKS_AGENT_ID && has_session && !has_number && !has_client &&
                 BUG != KEEP_UNANNOUNCED_WRITE -> is_write_queued = false; has_barrier = false
              :: else
              fi }
  od
}

active proctype Destination() {
  byte needed_check;
  bool follows_exit, has_final_value, final_value;
  do
  :: d_step { needed_check == 0 && last_check < 4 -> follows_exit = !has_client;
              needed_check = (BUG == REUSE_CHECK -> 1 : last_check + 1) }
  :: d_step { needed_check > passed_check && has_session && sent_check == passed_check &&
              last_check < 6 -> last_check++; sent_check = last_check }
  :: d_step {
      needed_check != 0 &&
      (passed_check >= needed_check ||
       (!has_session && ((LACKS_AGENT_ID && !has_number) || BUG == READ_WITHOUT_SESSION))) ->
      assert(!has_final_value || final_value == is_written);
      has_final_value = follows_exit;
      final_value = is_written;
      needed_check = 0
    }
  od
}
