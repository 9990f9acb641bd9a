/*
 * Writers that leave with a write in flight ("Reads" in docs/replication.md), for one block. The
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

/* From the primary to the mirror: a write, or a change of the writer. */
chan stream = [2] of { bit, byte };
#define WRITE 0
#define WRITER 1

byte writer = 1;
bool is_writing;
bool is_sequenced; /* Its write is in the primary's log, in the present pairing. */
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
  is_sequenced = false;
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
  has_every_write = true
}

#define is_writer_recorded(n) \
  (logs[n].writer == writer && (durable_logs[n].writer == writer || BUG == NO_WRITER_FLUSH))
#define may_lack_writes_of_others (!has_every_write && own.writer != 0 && own.writer != writer)

active proctype Primary() {
  do
  /* It names the session's writer, or nobody while no write waits. */
  :: d_step { is_paired && len(stream) < 2 && own.writer != is_writing * writer ->
              own.writer = is_writing * writer; stream ! WRITER, own.writer }
  :: d_step { !is_paired && has_every_write -> own.writer = 0 }
  /* The mirror's answer says that it has flushed the last change of the writer. */
  :: d_step {
      is_paired && is_writing && !is_sequenced && own.sequence < MAX_SEQUENCE &&
      own.committed_sequence == own.sequence && is_writer_recorded(primary) && len(stream) < 2 &&
      (BUG == NO_WRITER_ON_MIRROR || (is_idle && is_writer_recorded(mirror))) ->
      own.sequence++;
      own.value = writer;
      is_sequenced = true;
      stream ! WRITE, writer
    }
  :: d_step {
      is_paired && durable_logs[0].sequence == own.sequence && durable_logs[1].sequence == own.sequence ->
      own.committed_sequence = own.sequence;
      has_acknowledged_write = has_acknowledged_write || is_sequenced;
      is_writing = is_writing && !is_sequenced;
      is_sequenced = false
    }
  :: d_step {
      own.committed_sequence == own.sequence && (!may_lack_writes_of_others || BUG == READ_UNSETTLED) ->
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
  :: d_step { primary = mirror; has_every_write = false; unpair() }
  od
}

active proctype Mirror() {
  do
  :: d_step {
      !is_idle ->
      stream ? kind, argument;
      if
      :: kind == WRITE -> logs[mirror].sequence++; logs[mirror].value = argument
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
              unpair() }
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
