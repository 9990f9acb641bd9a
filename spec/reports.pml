/*
 * One node's reports of changes to two placement leaders (docs/internals/recovery.md). An entry is a value,
 * of which 0 is absence. A session delivers its reports in order, but may lose any, and may deliver
 * after the next session has begun. A leader's answer may be late or lost.
 */

#define ENTRY_COUNT 2
#ifndef MAX_NUMBER
#define MAX_NUMBER 4
#endif
#define MAX_SESSION_COUNT 3

#define IGNORE_GAP 1
#define ACCEPT_OLD_REPORT 2
#define ACCEPT_WITHOUT_BASE 3
#define DROP_UNACKNOWLEDGED_CHANGES 4
#define IGNORE_STREAM_ID 5
#ifndef BUG
#define BUG 0
#endif

/* The entries are the bits of a value. Reports are indexed by their position in time. */
typedef Report {
  unsigned stream : 1;
  unsigned number : 3;
  unsigned base : 3; /* 0 for a full report. */
  unsigned mask : ENTRY_COUNT; /* The entries that it carries. */
  unsigned values : ENTRY_COUNT; /* The node's whole state, of which the leader reads `mask`. */
  unsigned session : 2;
  unsigned leader : 1;
  unsigned is_in_flight : 1
};
typedef Leader {
  unsigned stream : 1;
  unsigned number : 3; /* 0 without a base for changes. */
  unsigned values : ENTRY_COUNT
};
Report reports[MAX_NUMBER];
Leader leaders[2];
byte report_count;

/* The node. */
bit stream, leader;
byte session, number, sent_values, previous_number, acknowledged_number;
byte unacknowledged_numbers[ENTRY_COUNT];
byte answered_number; /* An acknowledgement on its way, in the current session. */

#define ALL_ENTRIES ((1 << ENTRY_COUNT) - 1)
#define next reports[report_count]

inline send_report(is_full, new_values) {
  number++;
  next.stream = stream; next.number = number; next.values = new_values;
  next.session = session; next.leader = leader; next.is_in_flight = 1;
  next.mask = sent_values ^ new_values;
  for (i : 0 .. ENTRY_COUNT - 1) {
    if
    :: previous_number == 0 && unacknowledged_numbers[i] > acknowledged_number &&
       BUG != DROP_UNACKNOWLEDGED_CHANGES -> next.mask = next.mask | 1 << i
    :: else
    fi;
    unacknowledged_numbers[i] = (is_full -> 0 : (next.mask & 1 << i -> number : unacknowledged_numbers[i]))
  }
  i = 0;
  if
  :: is_full -> next.mask = ALL_ENTRIES; acknowledged_number = number
  :: else -> next.base = (previous_number == 0 -> acknowledged_number : previous_number)
  fi;
  sent_values = new_values; previous_number = number; report_count++
}

active proctype Node() {
  byte i;
  do
  :: atomic {
      report_count < MAX_NUMBER ->
      byte values; bit is_full;
      select (values : 0 .. ALL_ENTRIES);
      /* A request for a full report may come at any time. */
      if :: is_full = 1 :: acknowledged_number != 0 -> is_full = 0 fi;
      d_step { send_report(is_full, values); values = 0; is_full = 0 }
    }
  :: d_step { answered_number > acknowledged_number -> acknowledged_number = answered_number }
  :: atomic {
      session < MAX_SESSION_COUNT - 1 && previous_number != 0 ->
      session++; previous_number = 0; answered_number = 0;
      if :: leader = 0 :: leader = 1 fi;
      if
      :: skip
      :: stream == 0 -> /* The process restarts. */
        stream = 1; number = 0; acknowledged_number = 0
      fi
    }
  od
}

#define report reports[index]
#define self leaders[report.leader]
#define continues_base \
  ((self.stream == report.stream || BUG == IGNORE_STREAM_ID) && \
   (self.number != 0 || BUG == ACCEPT_WITHOUT_BASE) && \
   (report.base <= self.number || BUG == IGNORE_GAP || (BUG == ACCEPT_WITHOUT_BASE && self.number == 0)) && \
   (self.number < report.number || BUG == ACCEPT_OLD_REPORT))

proctype Delivery(byte index) {
  byte i;
  d_step {
    report.is_in_flight ->
    /* The earlier reports of its session that have not arrived are lost. */
    for (i : 0 .. index) {
      if :: reports[i].session == report.session -> reports[i].is_in_flight = 0 :: else fi
    }
    i = 0;
    if
    :: report.base == 0 || continues_base ->
      self.values = self.values & ~report.mask | report.values & report.mask;
      self.number = report.number;
      /* The leader's lists are the node's state at the report that it acknowledges. */
      assert(self.values == report.values);
      if :: report.session == session -> answered_number = report.number :: else fi
    :: else -> self.number = 0
    fi;
    self.stream = report.stream
  }
}

init {
  byte index;
  atomic { for (index : 0 .. MAX_NUMBER - 1) { run Delivery(index) } }
}
