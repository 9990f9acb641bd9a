/*
 * Attach and forced detach at the controller (docs/internals/controller.md), with two agents that have the
 * same host name. A request stays in the network for ever, so it may be late or repeated.
 */

#define AGENT_COUNT 2
#define MAX_REVISION 6

#define ATTACH_BY_HOST_NAME 1
#define NO_REVISION 2
#define DETACH_ANY_HOLDER 3
#ifndef BUG
#define BUG 0
#endif

#define NOBODY 7

/* The volume's record. */
byte revision = 1;
byte attachment_number;
byte holder = NOBODY;

typedef Agent {
  byte attach_revision; /* Of its latest request in the network, or 0. */
  byte detach_revision; /* Likewise, of a forced detach that names it. */
  byte attachment_number;
  bool is_evacuated /* For the properties: a detach was reported after its latest attach call. */
};
Agent agents[AGENT_COUNT];

#define self agents[n]
#define is_current(request_revision) \
  (request_revision != 0 && revision < MAX_REVISION && (request_revision == revision || BUG == NO_REVISION))

proctype Caller(byte n) {
  do
  :: d_step { self.attach_revision = revision; self.is_evacuated = false }
  :: d_step { self.detach_revision = revision }
  :: d_step {
      is_current(self.attach_revision) && (holder == NOBODY || holder == n || BUG == ATTACH_BY_HOST_NAME) ->
      /* A late request does not undo a later one. */
      assert(!self.is_evacuated);
      if
      :: holder == NOBODY -> holder = n; attachment_number++
      :: else
      fi;
      revision++;
      self.attachment_number = attachment_number;
      /* An attachment has one writer. */
      assert(agents[1 - n].attachment_number != attachment_number)
    }
  /* A detach without effect is a change too. */
  :: d_step {
      is_current(self.detach_revision) && (holder == NOBODY || holder == n || BUG == DETACH_ANY_HOLDER) ->
      /* An evacuation fences only the agent that it names. */
      assert(holder != 1 - n);
      attachment_number = attachment_number + (holder == n);
      holder = NOBODY;
      revision++;
      self.is_evacuated = true
    }
  od
}

init {
  atomic { run Caller(0); run Caller(1) }
}
