#pragma once

#include <optional>

#include "protocol/repair.pb.h"
#include "replication/replica_table.h"

namespace bulkhead {

// A member marks each block that it finds bad with its origin, and a copy passes the marks on. A
// write removes a mark, so a mark proves that the block has not changed since its origin
// ("Bad blocks" in docs/internals/replication.md).

// How long a read waits for a last copy of its block that the controller does not know of.
inline constexpr Duration kLastCopyTimeout = std::chrono::minutes(10);

std::optional<BlockOrigin> find_block_origin(const Store& store, PairId id, std::uint64_t offset);
// What is known now of the last write to the block.
BlockOrigin derive_block_origin(const Store& store, const Replica& member, std::uint64_t offset);
// Keeps an existing mark, whose origin more former members satisfy. Returns the block's origin. A
// source that has vouched for its marks in a cutover adds none until the next epoch.
BlockOrigin mark_bad_block(Store& store, ReplicaTable& replicas, const Replica& member,
                           std::uint64_t offset);
// Whether a cutover has carried the bad block into the replica's pair.
bool is_from_earlier_pair(const Replica& replica, const BlockOrigin& origin);
// The offsets in `range` that have such a mark. Their content is undecided, even if it can be read.
std::vector<std::uint64_t> list_inherited_blocks(const Store& store, const Replica& member,
                                                 ByteRange range);
// The first block in `range` in which the member differs from its peer. Only a write removes such a
// mark.
std::optional<std::uint64_t> find_conflict(const Store& store, const Replica& member,
                                           ByteRange range);
// Whether a member that has since been removed may have been able to read a block of `origin`. Only
// a cutover with a program of format 2 can leave a member without the mark.
bool may_have_been_read(const Replica& member, const BlockOrigin& origin);

// Whether `block` is the content that had the checksum in ReadResult::lost_checksums. That is the
// test that a read from the own disk must pass. A checksum of format 2 or 3 matches nothing.
bool is_lost_content(const Buffer& block, std::uint32_t lost_checksum);
bool is_lost_content(const Buffer& block, std::span<const std::uint32_t> lost_checksums);
// Passes the first block at `offset` of `images` that has one of `checksums`, or an empty buffer.
// It reads a block that several images share once. With nothing to read, it completes at once.
void find_lost_content(Store& store, std::vector<ImageId> images, std::uint64_t offset,
                       std::vector<std::uint32_t> checksums,
                       absl::AnyInvocable<void(Buffer)> completion);
// Likewise, but also passes a block that a checksum of format 2 or 3 does not rule out.
void find_possible_content(Store& store, std::vector<ImageId> images, std::uint64_t offset,
                           std::vector<std::uint32_t> checksums,
                           absl::AnyInvocable<void(Buffer)> completion);
// Every image of the pair on this node, whatever its replica's role. A repair searches all of them.
std::vector<ImageId> list_images(const Store& store, const ReplicaTable& replicas, PairId id);
// The same without the replica's head, for a caller that has read it.
std::vector<ImageId> list_other_images(const Store& store, const ReplicaTable& replicas, PairId id);

enum class BlockMatch {
  kNone,
  kAcknowledged,  // It has every acknowledged write, and may differ by one that was not.
  kExact,
};
// How the block of `former` at `offset` relates to the one that a member with `history` has lost.
BlockMatch match_block(const Replica& former, const PairHistory& history, std::uint64_t offset,
                       const BlockOrigin& origin);

// The same for a copy with KeptBlocks, and a block that is bad on the member `member_id`.
BlockMatch match_kept_block(const Store& store, const Replica& copy, NodeId member_id,
                            const PairHistory& history, std::uint64_t offset,
                            const BlockOrigin& origin);

// Whether the former member `node_id` is the one that bad blocks from the pair of `origin_epoch`
// depend on: the member that this pair's cutover removed. `cutovers` are those of a present member.
bool is_removed_from_pair(NodeId node_id, Epoch cutover_epoch, const pb::CutoverList& cutovers,
                          Epoch origin_epoch);

pb::BlockOrigin encode_origin(const BlockOrigin& origin);
BlockOrigin decode_origin(const pb::BlockOrigin& origin);

}  // namespace bulkhead
