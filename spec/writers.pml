/*
 * Writers that leave with a write in flight ("Reads" in docs/internals/replication.md), for one block. The
 * writers follow each other, with or without a detach: the rule does not look at attachments.
 *
 * replication.pml covers leases, seals and fences, so here a failover and a cutover are one step.
 */

#ifndef WRITER_COUNT
#define WRITER_COUNT 3
#endif
#ifndef MAX_SEQUENCE
#define MAX_SEQUENCE 2
#endif

#define READ_UNSETTLED 1
#define NO_WRITER_FLUSH 2
#define NO_WRITER_ON_MIRROR 3
#define READ_FORWARDED_WRITE 4
#define FORGET_FORWARDING_WRITER 5
#define KEEP_FORWARDED_SEQUENCE 6
#ifndef BUG
#define BUG 0
#endif

/* A value is the writer that wrote it. Writer 0 is nobody. */
typedef Log {
  unsigned sequence : 2;
  unsigned value : 2;
  unsigned committed_sequence : 2;
  unsigned writer : 2 /* The only one of which the peer may hold writes that this log lacks. */
};
Log logs[2];
Log durable_logs[2];

byte primary;
bool is_paired = true;
bool has_every_write = true; /* The primary has been that ever since it last paired. */

/* A write that went to the mirror first. The primary logs it on the mirror's confirmation. */
byte forwarded_value;      /* 0 if this pairing has none. */
bool is_forward_confirmed; /* The confirmation is in flight. */
bool has_unlogged_write;   /* In the primary's memory, until it logs the write or pairs again. */

/* From the primary to the mirror: a write, or a change of the writer. */
chan stream = [2] of { byte, byte };
#define WRITE 0
#define WRITER 1
#define FORWARDED_WRITE 2

byte writer = 1;
bool is_writing;
bool is_sequenced; /* Its write has a sequence number in the present pairing. */
bool has_acknowledged_write;

/* For the properties only: what the latest read has returned, and to whom. */
byte read_value;
byte reader;

#define mirror (1 - primary)
#define own logs[primary]
#define is_idle (len(stream) == 0)

hidden byte kind;
hidden byte argument;

inline copy_log(target, source) {
  target.sequence = source.sequence;
  target.value = source.value;
  target.committed_sequence = source.committed_sequence;
  target.writer = source.writer
}

inline unpair() {
  is_paired = false;
  is_sequenced = is_sequenced && forwarded_value != 0 && BUG == KEEP_FORWARDED_SEQUENCE;
  forwarded_value = 0;
  is_forward_confirmed = false;
  do
  :: len(stream) > 0 -> stream ? kind, argument
  :: else -> break
  od;
  skip /* A d_step must not end with the exit of a loop. */
}

inline pair() {
  logs[0].writer = 0;
  logs[1].writer = 0;
  logs[0].committed_sequence = logs[0].sequence;
  logs[1].committed_sequence = logs[1].sequence;
  is_paired = true;
  has_every_write = true;
  has_unlogged_write = false
}

#define is_writer_recorded(n) \
  (logs[n].writer == writer && (durable_logs[n].writer == writer || BUG == NO_WRITER_FLUSH))
#define may_lack_writes_of_others (!has_every_write && own.writer != 0 && own.writer != writer)
#define is_unlogged_write_of_other (has_unlogged_write && own.writer != writer)
/* The mirror's answer says that it has flushed the last change of the writer. */
#define can_sequence_write                                                                     \
  (is_paired && is_writing && !is_sequenced && forwarded_value == 0 && len(stream) < 2 &&      \
   own.sequence < MAX_SEQUENCE && own.committed_sequence == own.sequence &&                    \
   is_writer_recorded(primary) && (BUG == NO_WRITER_ON_MIRROR || (is_idle && is_writer_recorded(mirror))))

active proctype Primary() {
  do
  /* It names the session's writer, or nobody while no write waits. */
  :: d_step { is_paired && len(stream) < 2 && forwarded_value == 0 && own.writer != is_writing * writer ->
              own.writer = is_writing * writer; stream ! WRITER, own.writer }
  :: d_step { !is_paired && has_every_write && (!has_unlogged_write || BUG == FORGET_FORWARDING_WRITER) ->
              own.writer = 0 }
  :: d_step {
      can_sequence_write ->
      forwarded_value = writer;
      has_unlogged_write = true;
      is_sequenced = true;
      stream ! FORWARDED_WRITE, writer
    }
  /* Its writer may have left meanwhile. */
  :: d_step {
      is_forward_confirmed ->
      own.sequence++;
      own.value = forwarded_value;
      forwarded_value = 0;
      is_forward_confirmed = false;
      has_unlogged_write = false
    }
  :: d_step {
      can_sequence_write ->
      own.sequence++;
      own.value = writer;
      is_sequenced = true;
      stream ! WRITE, writer
    }
  :: d_step {
      is_paired && forwarded_value == 0 && durable_logs[0].sequence == own.sequence &&
      durable_logs[1].sequence == own.sequence ->
      /* P1: both members hold an acknowledged write. */
      assert(!is_sequenced || (durable_logs[0].value == writer && durable_logs[1].value == writer));
      own.committed_sequence = own.sequence;
      has_acknowledged_write = has_acknowledged_write || is_sequenced;
      is_writing = is_writing && !is_sequenced;
      is_sequenced = false
    }
  :: d_step {
      own.committed_sequence == own.sequence && (!may_lack_writes_of_others || BUG == READ_UNSETTLED) &&
      (!is_unlogged_write_of_other || BUG == READ_FORWARDED_WRITE) ->
      /* What a read has returned changes only by a write of that reader or of a later writer. */
      assert(own.value == read_value || own.value >= reader);
      read_value = own.value;
      reader = writer
    }
  /* The recorded writer opens a session, and says that all its writes were acknowledged. */
  :: d_step { !has_every_write && own.writer == writer && has_acknowledged_write && !is_writing ->
              own.writer = 0 }
  /* Rejoin. Both flush first. */
  :: d_step {
      !is_paired && logs[0].sequence == logs[1].sequence ->
      copy_log(durable_logs[0], logs[0]);
      copy_log(durable_logs[1], logs[1]);
      pair()
    }
  /* A cutover gives the primary a new mirror. */
  :: d_step {
      !is_paired ->
      own.writer = 0;
      copy_log(logs[mirror], own);
      copy_log(durable_logs[0], own);
      copy_log(durable_logs[1], own)
    }
  :: d_step { unpair() }
  :: d_step { primary = mirror; has_every_write = false; has_unlogged_write = false; unpair() }
  od
}

active proctype Mirror() {
  do
  :: d_step {
      !is_idle ->
      stream ? kind, argument;
      if
      :: kind != WRITER ->
        logs[mirror].sequence++;
        logs[mirror].value = argument;
        is_forward_confirmed = kind == FORWARDED_WRITE
      :: else -> logs[mirror].writer = argument
      fi
    }
  :: d_step { is_paired && logs[mirror].sequence == own.committed_sequence ->
              logs[mirror].committed_sequence = own.committed_sequence }
  od
}

proctype Node(byte n) {
  do
  :: d_step { copy_log(durable_logs[n], logs[n]) }
  :: d_step { copy_log(logs[n], durable_logs[n]); has_every_write = has_every_write && n != primary;
              has_unlogged_write = has_unlogged_write && n != primary; unpair() }
  /* Catch-up, from a peer that has flushed. */
  :: d_step {
      !is_paired && logs[n].sequence < logs[1 - n].sequence ->
      copy_log(durable_logs[1 - n], logs[1 - n]);
      logs[n].sequence = logs[1 - n].sequence;
      logs[n].value = logs[1 - n].value
    }
  od
}

active proctype Writer() {
  do
  :: d_step { is_writing = true }
  /* It leaves. Its successor's session ends its own. */
  :: d_step {
      writer < WRITER_COUNT ->
      writer++;
      is_writing = false;
      is_sequenced = false;
      has_acknowledged_write = false
    }
  od
}

init {
  atomic { run Node(0); run Node(1) }
}
