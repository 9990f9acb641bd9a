#pragma once

#include <vector>

#include "protocol/node_state.pb.h"
#include "storage/store.h"

namespace bulkhead {

// Ends every range of chunks that reaches the end of its volume.
inline constexpr std::uint64_t kMaxChunkCount = kMaxVolumeSize / kChunkSize;

// For each chunk of a copy, the sequence number up to which it holds every write
// (docs/internals/copies.md). A pass goes from the first chunk to the last, so the watermarks never
// rise with the index.
class Watermarks {
 public:
  using Spans = google::protobuf::RepeatedPtrField<pb::WatermarkSpan>;
  static constexpr int kMaxSpanCount = 8;

  struct Span {
    std::uint64_t end_index = kMaxChunkCount;
    Sequence sequence;

    bool operator==(const Span&) const = default;
  };

  Watermarks() = default;
  explicit Watermarks(Span span) { raise(span); }
  explicit Watermarks(const Spans& spans);

  // Raises the chunks before `span.end_index` to at least `span.sequence`. To stay within
  // kMaxSpanCount, it may lower others, which is always safe.
  void raise(Span span);
  // Lowers the watermarks above `max_sequence` to it, and then those below `min_sequence` to 0.
  void restrict_to(Sequence min_sequence, Sequence max_sequence);

  // The span that has chunk `index`.
  [[nodiscard]] Span find_span(std::uint64_t index) const;
  [[nodiscard]] Sequence get_highest() const { return find_span(0).sequence; }
  // The first chunk whose watermark is 0.
  [[nodiscard]] std::uint64_t get_end_index() const {
    return spans_.empty() ? 0 : spans_.back().end_index;
  }
  [[nodiscard]] Spans encode() const;

  bool operator==(const Watermarks&) const = default;

 private:
  std::vector<Span> spans_;  // The ends rise, and the sequences fall and are not 0.
};

}  // namespace bulkhead
