/*
 * A client that keeps each request until its answer, through reconnections and through crashes and
 * upgrades of the agent (docs/using/vhost-user-blk.md). It has two descriptors and one block, and no two
 * writes in flight. It may also exit, and another client follows. With KERNEL_TRACKS, the client
 * itself knows what is unanswered, as ublk's driver does.
 *
 * From writers.pml it takes that a new writer's first request settles the earlier writer's writes.
 */

#ifndef MAX_REQUEST_COUNT
#define MAX_REQUEST_COUNT 4
#endif
#ifndef MAX_FAULT_COUNT
#define MAX_FAULT_COUNT 3
#endif
#ifndef KERNEL_TRACKS
#define KERNEL_TRACKS 0
#endif

#define TRUST_USED_INDEX 1
#define KEEP_ANSWERED_MARK 2
#define UNMARK_BEFORE_ANSWER 3
#define NO_BARRIER_AT_CLOSE 4
#define NO_BARRIER_AT_UPGRADE 5
#define KEEP_EARLIER_WRITER 6
#ifndef BUG
#define BUG 0
#endif

#define NOBODY 2
#define for_each_head(statement) head = 0; statement; head = 1; statement; head = 0

/* The client. A write's value is its number, and a read's is 0. */
bool is_outstanding[2];
byte request_values[2];
byte request_count, write_count;
byte min_value;          /* The latest that an answer has shown. */
byte read_min_values[2]; /* min_value when the read was published. */
bool is_quiet_read[2];   /* No write was outstanding at any time during it. */
bool is_value_final;     /* A quiet read has returned min_value, and no write has followed. */

/* The shared memory. */
byte available_heads[MAX_REQUEST_COUNT];
byte published_count, used_index;
bool is_marked[2];
byte table_used_index, last_answered_head;

/* The agent's connection. */
mtype = { IDLE, TAKEN, STARTED, DONE };
mtype states[2] = IDLE;
byte results[2];
bool is_connected = true;
byte available_index;
byte answer_step; /* An answer is several stores, and a crash can separate them. */

/* The volume. Its writes apply in order, and reads pass those that are not behind the barrier. */
chan writes = [MAX_FAULT_COUNT + 1] of { byte, byte }; /* The value, and the head that waits. */
byte barrier_length;
byte earlier_writer_value; /* Sent by a process that has crashed. */
byte block;

byte fault_count;
hidden byte head, value, owner, count;

#define has_outstanding_write \
  ((is_outstanding[0] && request_values[0] != 0) || (is_outstanding[1] && request_values[1] != 0))

inline publish_request(index, is_write) {
  is_outstanding[index] = true;
  request_count++;
  if
  :: is_write -> write_count++; request_values[index] = write_count;
                 is_quiet_read[0] = false; is_quiet_read[1] = false; is_value_final = false
  :: else -> request_values[index] = 0; read_min_values[index] = min_value;
             is_quiet_read[index] = !has_outstanding_write
  fi;
  available_heads[published_count] = index;
  published_count++
}

inline receive_answer(index) {
  assert(is_outstanding[index]);
  is_outstanding[index] = false;
  if
  :: request_values[index] != 0 -> min_value = request_values[index]
  :: else ->
     assert(results[index] >= read_min_values[index]);
     assert(!is_quiet_read[index] || !is_value_final || results[index] == min_value);
     min_value = (results[index] > min_value -> results[index] : min_value);
     is_value_final = is_value_final || is_quiet_read[index]
  fi
}

inline close_connection(has_barrier) {
  is_connected = false;
  answer_step = 0;
  for_each_head(states[head] = IDLE; results[head] = 0);
  for (count : 1 .. len(writes)) { writes?value, owner; writes!value, NOBODY };
  barrier_length = (has_barrier -> len(writes) : barrier_length)
}

inline recover_requests() {
  is_connected = true;
  if
  :: KERNEL_TRACKS ->
     for_each_head(is_marked[head] = is_outstanding[head]);
     used_index = published_count - is_marked[0] - is_marked[1]
  :: !KERNEL_TRACKS && table_used_index != used_index && BUG != KEEP_ANSWERED_MARK ->
     is_marked[last_answered_head] = false
  :: else
  fi;
  table_used_index = used_index;
  for_each_head(is_marked[head] = is_marked[head] && BUG != TRUST_USED_INDEX);
  for_each_head(states[head] = (is_marked[head] -> TAKEN : IDLE));
  available_index = used_index + is_marked[0] + is_marked[1]
}

inline start_request(index) {
  states[index] = STARTED;
  earlier_writer_value = (BUG == KEEP_EARLIER_WRITER -> earlier_writer_value : 0);
  if
  :: request_values[index] != 0 -> writes!request_values[index], index
  :: else
  fi
}

active [2] proctype Descriptor() {
  do
  :: d_step { !is_outstanding[_pid] && request_count < MAX_REQUEST_COUNT ->
              publish_request(_pid, false) }
  :: d_step { !is_outstanding[_pid] && request_count < MAX_REQUEST_COUNT &&
              !has_outstanding_write -> publish_request(_pid, true) }
  :: d_step { states[_pid] == TAKEN -> start_request(_pid) }
  :: d_step { states[_pid] == STARTED && request_values[_pid] == 0 && barrier_length == 0 ->
              states[_pid] = DONE; results[_pid] = block }
  :: d_step { states[_pid] == DONE && answer_step == 0 -> answer_step = 1;
              last_answered_head = _pid; is_marked[_pid] = BUG != UNMARK_BEFORE_ANSWER }
  od
}

active proctype Agent() {
  do
  :: d_step { is_connected && answer_step == 0 && available_index < published_count ->
              head = available_heads[available_index]; available_index++;
              assert(is_outstanding[head] && states[head] == IDLE);
              is_marked[head] = true; states[head] = TAKEN }
  :: d_step { answer_step == 1 -> answer_step++; used_index++; states[last_answered_head] = IDLE;
              receive_answer(last_answered_head) }
  :: d_step { answer_step == 2 -> answer_step++; is_marked[last_answered_head] = false }
  :: d_step { answer_step == 3 -> answer_step = 0; table_used_index = used_index }
  :: d_step { !is_connected -> recover_requests() }
  /* No request is forgotten. */
  :: d_step { is_connected && available_index >= published_count ->
              for_each_head(assert(is_outstanding[head] == (states[head] != IDLE))) }
  od
}

active proctype Volume() {
  do
  :: d_step { nempty(writes) -> writes?block, owner;
              barrier_length = (barrier_length > 0 -> barrier_length - 1 : 0);
              if :: owner != NOBODY -> states[owner] = DONE :: else fi }
  :: d_step { earlier_writer_value != 0 -> block = earlier_writer_value; earlier_writer_value = 0 }
  od
}

active proctype Faults() {
  do
  :: atomic {
      fault_count < MAX_FAULT_COUNT -> fault_count++;
      if
      /* A reconnection. */
      :: d_step { answer_step == 0 -> close_connection(BUG != NO_BARRIER_AT_CLOSE) }
      /* An upgrade: the next process continues the volume's writes as the same writer. */
      :: d_step { answer_step == 0 -> close_connection(BUG != NO_BARRIER_AT_UPGRADE) }
      /* A crash. The servers may have received the writes up to any one. */
      :: do
         :: d_step { nempty(writes) -> writes?earlier_writer_value, _ }
         :: break
         od;
         skip;
         d_step { do :: nempty(writes) -> writes?_, _ :: empty(writes) -> break od;
                  close_connection(true) }
      /* The client exits, and the next one has new memory. */
      :: d_step { answer_step == 0 ->
                  if :: is_connected -> close_connection(BUG != NO_BARRIER_AT_CLOSE) :: else fi;
                  for_each_head(is_outstanding[head] = false; is_marked[head] = false);
                  published_count = 0; used_index = 0; table_used_index = 0 }
      fi
    }
  od
}
