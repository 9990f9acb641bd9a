#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <vector>

#include "vhost_user/descriptor_chain.h"

namespace bulkhead::vhost_user {

// The requests of one queue that the server has taken and not answered, in the layout that the
// protocol suggests. The client keeps it for the next server, and could change it.
struct InFlightTable {
  struct Entry {
    std::uint8_t is_in_flight;
    std::array<std::uint8_t, 15>
        unused;  // For batches, and for an order that virtio does not need.
  };

  std::uint64_t features;
  std::uint16_t version;
  std::uint16_t entry_count;
  std::uint16_t last_answered_head;
  std::uint16_t used_index;
  std::array<Entry, kMaxQueueSize> entries;
};

inline constexpr std::uint32_t kMaxWrittenSize = (1U << 31) - 1;

// The device's side of a virtqueue. After a crash at any instruction, the next ring on the same
// memory takes each unanswered request again, and no answered one. It does no I/O.
//
// QEMU does not migrate the in-flight table, and may migrate a guest while no server is connected.
// So the used ring's next entries, which the driver does not read yet, list those requests too. A
// ring with a new table takes them from there.
//
// QEMU also discards the dirty log at a disconnection, and lets the migration complete. So the ring
// is marked from the start of the logging until its stop, and a destination can detect that loss.
class SplitRing {
 public:
  SplitRing(GuestMemory& memory, InFlightTable& in_flight, std::uint32_t size, bool has_event_index)
      : memory_(memory), in_flight_(in_flight), size_(size), has_event_index_(has_event_index) {}

  // Call it first, and after each change of the memory's regions. After an error, call no other
  // function but get_used_index().
  Status locate_rings(const QueueAddresses& addresses);

  // Whether the guest has migrated here without some changes that a server made to its memory. Call
  // it before the ring is created, with the `base` that the client states. A positive result is
  // stored in the ring, so it lasts until the driver resets the device.
  static bool detect_lost_log(GuestMemory& memory, InFlightTable& in_flight,
                              const QueueAddresses& addresses, std::uint16_t base);
  // Call it before the client learns that the queue has stopped, after which it reads the log.
  void mark_stopped();

  // Returns the requests that an earlier server has not answered, and then new ones if
  // `takes_new_requests`. Once the result is empty, the driver kicks for the next one.
  Result<std::optional<DescriptorChain>> take_request(bool takes_new_requests);
  // `written_size` is at most kMaxWrittenSize.
  void answer_request(std::uint16_t head, std::uint32_t written_size);
  // Whether the driver wants an interrupt for the answers since the previous call.
  bool check_interrupt();

  [[nodiscard]] bool has_inherited_requests() const { return !inherited_heads_.empty(); }
  [[nodiscard]] std::uint16_t get_used_index() const { return used_index_; }

 private:
  struct UsedEntry {
    std::uint32_t head;
    std::uint32_t written_size;
  };
  using HeadSet = std::bitset<kMaxQueueSize>;

  void recover_requests();
  void store_header();
  void store_list_end();
  [[nodiscard]] std::uint16_t load_list_length() const;
  HeadSet read_table();
  HeadSet read_used_ring();
  void add_in_flight(std::uint16_t head);
  void list_in_flight(std::uint16_t index, std::uint16_t head);
  [[nodiscard]] UsedEntry& get_used_entry(std::uint16_t index) const;
  bool has_available_request();
  void log_used_ring();

  GuestMemory& memory_;
  InFlightTable& in_flight_;
  const std::uint32_t size_;
  const bool has_event_index_;

  std::span<Descriptor> descriptors_;
  // Each has its flags, its index, its entries, and the other side's event index if that feature is
  // negotiated. Otherwise that memory may belong to something else.
  std::span<std::uint16_t> available_;
  std::span<std::uint16_t> used_;
  std::optional<std::uint64_t> used_log_address_;

  std::uint16_t available_index_ = 0;  // Of the next new request.
  std::uint16_t used_index_ = 0;
  std::uint16_t checked_used_index_ = 0;
  bool has_lost_log_ = false;
  std::vector<std::uint16_t> inherited_heads_;
  // A private copy of the used ring's list, in both directions.
  std::vector<std::uint16_t> heads_by_index_;
  std::vector<std::uint16_t> indexes_by_head_;
};

}  // namespace bulkhead::vhost_user
