#include "coordinator/subscription/stream_message.h"

#include <bit>

#include "postgres/postgres_objects.h"

extern "C" {
#include "port/pg_bswap.h"
#include "replication/worker_internal.h"
}

namespace mpp {

template <typename Integer>
Integer StreamMessage::read_integer(size_t offset) const {
  Integer value = 0;
  if (offset + sizeof value <= bytes_.size()) memcpy(&value, &bytes_[offset], sizeof value);
  if constexpr (sizeof value == 8) {
    return pg_ntoh64(value);
  } else {
    return pg_ntoh32(value);
  }
}

bool StreamMessage::is_row_change() const {
  return has_action(LOGICAL_REP_MSG_INSERT) || has_action(LOGICAL_REP_MSG_UPDATE) ||
         has_action(LOGICAL_REP_MSG_DELETE);
}

XLogRecPtr StreamMessage::get_position() const { return read_integer<XLogRecPtr>(1); }

LogicalRepRelId StreamMessage::get_relation_id() const {
  return read_integer<LogicalRepRelId>(kHeaderSize + 1);
}

XLogRecPtr StreamMessage::get_finish_position() const {
  return read_integer<XLogRecPtr>(kHeaderSize + 1);
}

StringInfoData StreamMessage::make_reader() const {
  StringInfoData reader;
  initReadOnlyStringInfo(&reader, const_cast<char*>(bytes_.data()),
                         static_cast<int>(bytes_.size()));
  reader.cursor = kHeaderSize + 1;
  return reader;
}

StreamMessage StreamMessage::make_commit(XLogRecPtr end_position) const {
  std::string bytes = bytes_.substr(0, kHeaderSize) + char{LOGICAL_REP_MSG_COMMIT} + '\0';
  for (const uint64_t field : {get_finish_position(), end_position, uint64_t{0}})
    bytes.append(std::bit_cast<std::array<char, 8>>(pg_hton64(field)).data(), sizeof field);
  return StreamMessage(std::move(bytes));
}

void StreamMessage::dispatch() const {
  StringInfoData reader = make_reader();
  reader.cursor = kHeaderSize;
  call_postgres([&] {
    MemoryContextSwitchTo(ApplyMessageContext);
    apply_dispatch(&reader);
    MemoryContextSwitchTo(ApplyMessageContext);
    MemoryContextReset(ApplyMessageContext);
  });
}

}  // namespace mpp
