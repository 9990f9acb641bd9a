/*
 * Resizes of two volumes that share both servers (docs/internals/controller.md). Placement admits any size,
 * because its reservations may be outdated, or lost with its leader.
 */

#define VOLUME_COUNT 2
#define CAPACITY 4
#define MAX_SIZE 3
#define MAX_VERSION 4

#define UNCONFIRMED_RESIZE 1
#define ONE_CONFIRMATION 2
#ifndef BUG
#define BUG 0
#endif

typedef Member {
  unsigned version : 3; /* Of the config that it has stored and acknowledged. */
  unsigned size : 2;
  unsigned is_undersized : 1
};
typedef Volume {
  unsigned version : 3;
  unsigned size : 2;          /* What clients may use, and what a successful call has reported. */
  unsigned reserved_size : 2; /* Larger while a resize is pending. */
  Member members[2]
};
Volume volumes[VOLUME_COUNT];

#define self volumes[v]
#define is_pending (self.reserved_size > self.size)
#define has_acknowledged(server) (self.members[server].version == self.version)
#define has_confirmed(server) (has_acknowledged(server) && !self.members[server].is_undersized)
/* Server 1 also holds something else. */
#define free_space(server) \
  (CAPACITY - server - volumes[0].members[server].size - volumes[1].members[server].size)

proctype Controller(byte v) {
  do
  /* A later call replaces a pending one. */
  :: d_step { self.version < MAX_VERSION && self.reserved_size < MAX_SIZE ->
              self.reserved_size++; self.version++ }
  :: d_step { self.version < MAX_VERSION && is_pending -> self.reserved_size--; self.version++ }
  :: d_step {
      is_pending && (BUG == UNCONFIRMED_RESIZE ||
                     (has_confirmed(0) && (has_confirmed(1) || BUG == ONE_CONFIRMATION))) ->
      self.size = self.reserved_size;
      /* Both members can store all that a client may read or write. */
      assert(self.members[0].size >= self.size && self.members[1].size >= self.size)
    }
  :: d_step { is_pending && (self.members[0].is_undersized || self.members[1].is_undersized) ->
              self.reserved_size = self.size }
  od
}

/* A member applies the latest config. A replica never shrinks. */
proctype Server(byte v; byte server) {
  do
  :: d_step {
      self.members[server].version = self.version;
      self.members[server].is_undersized = self.reserved_size - self.members[server].size > free_space(server);
      if
      :: !self.members[server].is_undersized && self.reserved_size > self.members[server].size ->
        self.members[server].size = self.reserved_size
      :: else
      fi
    }
  od
}

init {
  byte v;
  atomic {
    for (v : 0 .. VOLUME_COUNT - 1) {
      self.size = 1;
      self.reserved_size = 1;
      self.members[0].size = 1;
      self.members[1].size = 1;
      run Controller(v);
      run Server(v, 0);
      run Server(v, 1)
    }
  }
}
