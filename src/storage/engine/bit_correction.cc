#include "storage/engine/bit_correction.h"

#include "storage/engine/format.h"

namespace bulkhead::storage {
namespace {

constexpr Checksum kReflectedCrc32cPolynomial = 0x82f6'3b78;

void flip_bit(std::string& bytes, std::size_t bit) {
  bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ 1U << bit % 8);
}

std::optional<BatchHeader> correct_header(std::string& head, std::uint64_t log_salt) {
  if (const auto header = decode_batch_header(head, log_salt)) return header;
  for (std::size_t bit = 0; bit < 8 * sizeof(BatchHeader); ++bit) {
    flip_bit(head, bit);
    if (const auto header = decode_batch_header(head, log_salt)) return header;
    flip_bit(head, bit);
  }
  return std::nullopt;
}

// A CRC is linear, so the change that one bit causes depends only on its distance from the end.
bool correct_records(std::string& records, Checksum expected) {
  const Checksum difference = compute_checksum(records) ^ expected;
  if (difference == 0) return true;
  Checksum change = 1;
  for (std::size_t bit = 8 * records.size(); bit > 0; --bit) {
    change = change >> 1 ^ ((change & 1) != 0 ? kReflectedCrc32cPolynomial : 0);
    if (change != difference) continue;
    flip_bit(records, bit - 1);
    return compute_checksum(records) == expected;
  }
  return false;
}

}  // namespace

std::optional<std::string> correct_batch_head(std::string_view bytes, std::uint64_t log_salt) {
  std::string head(bytes.substr(0, sizeof(BatchHeader)));
  if (head.size() < sizeof(BatchHeader)) return std::nullopt;
  const std::optional<BatchHeader> header = correct_header(head, log_salt);
  if (!header) return std::nullopt;
  std::string records(bytes.substr(sizeof(BatchHeader), header->records_size));
  if (!correct_records(records, header->records_checksum)) return std::nullopt;
  return head + records;
}

}  // namespace bulkhead::storage
