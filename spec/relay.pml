/*
 * One pair in one epoch, whose primary may move between the direct link and two relays at any time
 * (docs/internals/relay.md). Each channel is FIFO, and may hang for any time or die with a prefix delivered,
 * so frames of different channels arrive in any order. Flushes, crashes and epochs are left to
 * replication.pml. A write is its sequence number, and catch-up is one message.
 */

#define NONE 0
#define ACCEPT_DELAYED_SYNC 1 /* The mirror ignores previous_sync_id. */
#define STALE_SYNC_ID 2       /* Its id changes only when the channel does. */
#define EVICT_ON_OPEN 3       /* A new stream ends the pairing, as a new direct connection does. */
#define KEEP_PAIRING 4        /* The primary changes the channel without a new sync. */

#ifndef BUG
#define BUG NONE
#endif
#ifndef CHANNEL_COUNT
#define CHANNEL_COUNT 3 /* The direct link is channel 0. */
#endif
#ifndef MAX_SYNC_COUNT
#define MAX_SYNC_COUNT 4
#endif
#ifndef MAX_SEQUENCE
#define MAX_SEQUENCE 2
#endif
#ifndef WITNESS
#define WITNESS 0
#endif

mtype = {SYNC, SYNC_REPLY, MISORDERED, WRITE, DURABLE, CATCH_UP, UNPAIRED, SYNCING, PAIRED};

/* Kind, pairing id, sequence number, and a sync id or whether the mirror has paired. */
chan to_mirror[CHANNEL_COUNT] = [2] of {mtype, byte, byte, byte};
chan to_primary[CHANNEL_COUNT] = [2] of {mtype, byte, byte, byte};
bool is_dead[CHANNEL_COUNT];
bool is_opened[CHANNEL_COUNT];

mtype primary_state = UNPAIRED;
byte primary_channel, primary_id, primary_last, acknowledged;
byte sync_count;   /* Pairing ids are random; here they count up, so that order can be checked. */
byte primary_sync_id;

bool is_mirror_paired;
byte mirror_channel, mirror_id, mirror_last, mirror_sync_id;
bool has_evicted;

byte kind, id, sequence, extra;

#define CAN_SEND (len(to_mirror[primary_channel]) < 2)

inline clear_message() { kind = 0; id = 0; sequence = 0; extra = 0 }

inline check_properties() {
  /* P1 and P3. */
  assert(acknowledged <= mirror_last && mirror_last <= primary_last);
  /* A mirror that has left the primary's pairing for another would drop its writes unnoticed. */
  assert(primary_state != PAIRED || !is_mirror_paired || mirror_id == primary_id);
  /* The mirror answers on the channel that the pairing uses. */
  assert(primary_state != PAIRED || !is_mirror_paired || mirror_channel == primary_channel);
  /* Only the primary or a failure of its own channel ends a pairing, so relays evict no other. */
  assert(!has_evicted);
  assert(!WITNESS || !(acknowledged == MAX_SEQUENCE && primary_channel == CHANNEL_COUNT - 1 &&
                       is_dead[1] && sync_count > 2))
}

inline receive_on_mirror(channel) {
  to_mirror[channel] ? kind, id, sequence, extra;
  if
  :: kind == SYNC && channel != mirror_channel && extra != mirror_sync_id &&
     BUG != ACCEPT_DELAYED_SYNC ->
    to_primary[channel] ! MISORDERED, id, 0, mirror_sync_id
  :: kind == SYNC && (channel == mirror_channel || extra == mirror_sync_id ||
                      BUG == ACCEPT_DELAYED_SYNC) ->
    /* Otherwise the mirror would take its primary for a replica that has lost writes. */
    assert(sequence >= mirror_last);
    mirror_sync_id = (BUG == STALE_SYNC_ID && channel == mirror_channel -> mirror_sync_id : id);
    mirror_channel = channel;
    mirror_id = id;
    is_mirror_paired = sequence == mirror_last;
    to_primary[channel] ! SYNC_REPLY, id, mirror_last, is_mirror_paired
  :: kind == WRITE && is_mirror_paired && id == mirror_id && sequence == mirror_last + 1 ->
    mirror_last++;
    to_primary[mirror_channel] ! DURABLE, id, sequence, 0
  :: kind == CATCH_UP && !is_mirror_paired && sequence == mirror_last + 1 -> mirror_last++
  :: else
  fi
}

inline receive_on_primary(channel) {
  to_primary[channel] ? kind, id, sequence, extra;
  if
  :: kind == MISORDERED && primary_state == SYNCING && id == primary_id ->
    primary_sync_id = extra;
    primary_state = UNPAIRED
  :: kind == SYNC_REPLY && primary_state == SYNCING && id == primary_id ->
    if
    :: extra -> primary_state = PAIRED; acknowledged = primary_last
    :: else ->
      primary_state = UNPAIRED;
      to_mirror[primary_channel] ! CATCH_UP, 0, sequence + 1, 0
    fi
  :: kind == DURABLE && primary_state == PAIRED && id == primary_id -> acknowledged = sequence
  :: else
  fi
}

#define CHANNEL_STEPS(channel)                                                                     \
  :: d_step {                                                                                      \
    len(to_mirror[channel]) > 0 && len(to_primary[channel]) < 2 &&                                 \
        len(to_primary[mirror_channel]) < 2 ->                                                     \
    receive_on_mirror(channel); clear_message(); check_properties()                                \
  }                                                                                                \
  :: d_step {                                                                                      \
    len(to_primary[channel]) > 0 && CAN_SEND ->                                                    \
    receive_on_primary(channel); clear_message(); check_properties()                               \
  }                                                                                                \
  :: d_step { /* The primary suspects its channel, rightly or not, or returns to the direct link. */\
    channel != primary_channel && (channel == 0 || is_opened[channel]) &&                          \
        !is_dead[channel] && sync_count < MAX_SYNC_COUNT ->                                        \
    primary_channel = channel;                                                                     \
    primary_state = (BUG == KEEP_PAIRING -> primary_state : UNPAIRED);                             \
    check_properties()                                                                             \
  }

#define RELAY_STEPS(channel)                                                                       \
  :: d_step {                                                                                      \
    !is_opened[channel] ->                                                                         \
    is_opened[channel] = true;                                                                     \
    has_evicted = BUG == EVICT_ON_OPEN && is_mirror_paired && !is_dead[mirror_channel];            \
    check_properties()                                                                             \
  }                                                                                                \
  :: d_step { /* The primary's end closes. What the client has read may still be delivered. */     \
    is_opened[channel] && !is_dead[channel] ->                                                     \
    is_dead[channel] = true;                                                                       \
    if                                                                                             \
    :: primary_channel == channel -> primary_channel = 0; primary_state = UNPAIRED                 \
    :: else                                                                                        \
    fi                                                                                             \
  }                                                                                                \
  :: d_step { /* The mirror's end closes. Its next request is still checked against the last. */   \
    is_mirror_paired && mirror_channel == channel ->                                               \
    is_mirror_paired = false                                                                       \
  }

active proctype pair() {
  do
  :: d_step { /* Also a retry while an earlier request is unanswered. */
    sync_count < MAX_SYNC_COUNT && CAN_SEND ->
    sync_count++;
    primary_id = sync_count;
    primary_state = SYNCING;
    to_mirror[primary_channel] ! SYNC, primary_id, primary_last, primary_sync_id;
    primary_sync_id = primary_id
  }
  :: d_step {
    primary_state == PAIRED && primary_last < MAX_SEQUENCE && CAN_SEND ->
    primary_last++;
    to_mirror[primary_channel] ! WRITE, primary_id, primary_last, 0
  }
  CHANNEL_STEPS(0)
  CHANNEL_STEPS(1)
  RELAY_STEPS(1)
#if CHANNEL_COUNT > 2
  CHANNEL_STEPS(2)
  RELAY_STEPS(2)
#endif
  od
}
