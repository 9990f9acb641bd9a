#include "replication/watermarks.h"

#include <algorithm>
#include <utility>

namespace bulkhead {

Watermarks::Watermarks(const Spans& spans) {
  for (const pb::WatermarkSpan& span : spans) raise({span.end_index(), Sequence(span.sequence())});
}

void Watermarks::raise(Span span) {
  span.end_index = std::min(span.end_index, kMaxChunkCount);
  if (span.end_index == 0 || find_span(span.end_index - 1).sequence >= span.sequence) return;
  std::erase_if(spans_, [&](const Span& other) {
    return other.end_index <= span.end_index && other.sequence <= span.sequence;
  });
  spans_.insert(std::ranges::upper_bound(spans_, span.end_index, {}, &Span::end_index), span);
  // The first span is the running pass, and the last ones have the least to fall back on.
  if (std::cmp_greater(spans_.size(), kMaxSpanCount)) spans_.erase(spans_.begin() + 1);
}

void Watermarks::restrict_to(Sequence min_sequence, Sequence max_sequence) {
  for (Span span : std::exchange(spans_, {})) {
    span.sequence = std::min(span.sequence, max_sequence);
    if (span.sequence >= min_sequence) raise(span);
  }
}

Watermarks::Span Watermarks::find_span(std::uint64_t index) const {
  const auto found = std::ranges::upper_bound(spans_, index, {}, &Span::end_index);
  return found == spans_.end() ? Span() : *found;
}

Watermarks::Spans Watermarks::encode() const {
  Spans spans;
  for (const Span& span : spans_) {
    pb::WatermarkSpan& entry = *spans.Add();
    entry.set_end_index(span.end_index);
    entry.set_sequence(span.sequence);
  }
  return spans;
}

}  // namespace bulkhead
