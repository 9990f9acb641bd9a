#include "coordination/prefix_reader.h"

#include "common/check.h"

namespace bulkhead {
namespace {

constexpr Duration kPageTimeout = std::chrono::seconds(5);

}  // namespace

std::string get_prefix_end(std::string prefix) {
  BULKHEAD_CHECK(!prefix.empty() && prefix.back() != '\xff');
  ++prefix.back();
  return prefix;
}

PrefixReader::PrefixReader(Etcd& etcd, const std::string& prefix, EntryHandler on_entry,
                           Completion on_done, std::int64_t page_size)
    : etcd_(etcd),
      end_key_(get_prefix_end(prefix)),
      page_size_(page_size),
      on_entry_(std::move(on_entry)),
      on_done_(std::move(on_done)) {
  read_page(prefix);
}

void PrefixReader::read_page(std::string start_key) {
  auto handle_page = [this](const Result<Etcd::RangeReply>& page) {
    if (!page.ok()) return finish(page.status());
    const bool has_more = page->has_more && !page->entries.empty();
    // etcd prepares the next page while this one is processed.
    if (has_more) read_page(page->entries.back().key + '\0');
    for (const Etcd::Entry& entry : page->entries) {
      if (Status status = on_entry_(entry); !status.ok()) return finish(std::move(status));
    }
    if (!has_more) finish(Status());
  };
  etcd_.read_range({.start_key = std::move(start_key), .end_key = end_key_, .limit = page_size_},
                   kPageTimeout, scope_.wrap(handle_page));
}

void PrefixReader::finish(Status status) {
  scope_.cancel();
  Completion on_done = std::move(on_done_);
  on_done(std::move(status));
}

}  // namespace bulkhead
