#pragma once

#include <google/protobuf/arena.h>

#include <array>
#include <cstddef>

namespace bulkhead {

// A message whose first `kInlineBytes` of fields need no allocation, and whose others share a few.
// Moving a field out of it copies that field.
template <typename Message, std::size_t kInlineBytes>
class ArenaMessage {
 public:
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init)
  ArenaMessage() : message_(google::protobuf::Arena::CreateMessage<Message>(&arena_)) {}

  Message& operator*() { return *message_; }
  Message* operator->() { return message_; }

 private:
  alignas(std::max_align_t) std::array<char, kInlineBytes> first_block_;
  google::protobuf::Arena arena_{first_block_.data(), first_block_.size()};
  Message* message_;
};

}  // namespace bulkhead
