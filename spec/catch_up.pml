/* A catch-up sends a write as the present content of its range, and zeros as a trim. On a receiver
 * whose chunk has no data, that write then gets no version (docs/internals/copies.md).
 * Property: the receiver's later delta still makes every copy equal to it. The copy is an image of the
 * sender's disk from any moment, or follows the sender by passes and a stream.
 * The volume has one block, which starts without data, and the value 0 is a trim. */
#define WATERMARK_AT_LAST_WRITE 1 /* A copy's watermark covers uncommitted writes. */
#define IGNORE_OWN_CHANGES 2      /* A copy does not list its changes after the watermark. */
#ifndef BUG
#define BUG 0
#endif
#ifndef WITNESS
#define WITNESS 0 /* 1: the receiver never lacks the version of a write that the copy holds. */
#endif
#define MAX_WRITE_COUNT 4

byte values[MAX_WRITE_COUNT + 1], version, last, committed, paired_last; /* The sender. */
byte receiver_value, receiver_version, receiver_last;
byte copy_value, copy_version, watermark;
bool is_paired = true;

inline receive_write(value) {
  if :: value != 0 || receiver_value != 0 -> receiver_version = receiver_last + 1 :: else fi;
  receiver_value = value; receiver_last++
}

init {
  do
  :: atomic { is_paired && last < MAX_WRITE_COUNT ->
       last++;
       if :: values[last] = last :: values[last] = 0 fi;
       if :: values[last] != 0 || values[last - 1] != 0 -> version = last :: else fi }
  :: atomic { is_paired && receiver_last < last -> receive_write(values[receiver_last + 1]) }
  :: atomic { committed < receiver_last -> committed++ }
  :: atomic { is_paired -> is_paired = false }
  :: atomic { !is_paired && receiver_last < last -> receive_write(values[last]) }
  :: atomic { !is_paired && receiver_last == last -> is_paired = true; paired_last = last }

  /* A whole pass, or an image of the disk. */
  :: atomic { last > 0 ->
       copy_value = values[last]; copy_version = version;
       watermark = (BUG == WATERMARK_AT_LAST_WRITE -> last : committed) }
  /* A stream sends each committed write with its own data, but only since the last pairing. */
  :: atomic { is_paired && watermark >= paired_last && watermark < committed ->
       watermark++; copy_value = values[watermark]; copy_version = watermark }

  /* The sender dies, and the receiver sends its delta. */
  :: atomic { watermark <= receiver_last ->
       assert(!(WITNESS == 1 && copy_value > receiver_version && copy_value <= receiver_last));
       assert(copy_value == receiver_value || receiver_version > watermark ||
              (copy_version > watermark && BUG != IGNORE_OWN_CHANGES));
       break }
  od
}
