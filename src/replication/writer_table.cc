#include "replication/writer_table.h"

namespace bulkhead {

void WriterTable::update_replica(const Replica& replica) {
  if (replica.get_record().writer_number() != 0 && find_entry(replica) == nullptr)
    record_writer(replica, 0);
}

void WriterTable::record_writer(const Replica& replica, std::uint64_t lock_id,
                                std::uint64_t attachment_number) {
  Entry& entry = entries_[replica.get_id()];
  entry = {
      .instance = replica.get_instance(),
      .writer_number = replica.get_record().writer_number(),
      .attachment_number = std::max(attachment_number, replica.get_config().attachment_number()),
      .lock_id = lock_id,
      .last_claim = entry.last_claim};
}

std::uint64_t WriterTable::get_lock_id(const Replica& replica) const {
  const Entry* entry = find_entry(replica);
  const bool is_current =
      entry != nullptr && entry->attachment_number == replica.get_config().attachment_number();
  return is_current ? entry->lock_id : 0;
}

bool WriterTable::may_have_other_writer(const Replica& replica, std::uint64_t lock_id) const {
  if (replica.get_record().writer_number() == 0) return false;
  const Entry* entry = find_entry(replica);
  return entry == nullptr ||
         (entry->attachment_number >= replica.get_config().attachment_number() &&
          (lock_id == 0 || entry->lock_id != lock_id));
}

const WriterTable::Entry* WriterTable::find_entry(const Replica& replica) const {
  const auto found = entries_.find(replica.get_id());
  if (found == entries_.end()) return nullptr;
  const Entry& entry = found->second;
  const bool is_current = entry.instance == replica.get_instance() &&
                          entry.writer_number == replica.get_record().writer_number();
  return is_current ? &entry : nullptr;
}

}  // namespace bulkhead
