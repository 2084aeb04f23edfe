#include "transaction/register/register_protocol.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace mpp {

bool WalHistory::contains(WalPosition position) const {
  const auto end = std::ranges::find(epoch_ends, position.epoch_id, &WalPosition::epoch_id);
  return position.epoch_id == 0 || (end != epoch_ends.end() && position.lsn <= end->lsn);
}

VoterSet RegisterRecord::list_all_voters() const {
  VoterSet all_voters;
  std::ranges::set_union(voters, next_voters, std::back_inserter(all_voters));
  return all_voters;
}

bool RegisterRecord::is_later_than(const RegisterRecord& other) const {
  return std::pair(term, sequence_number) > std::pair(other.term, other.sequence_number);
}

}  // namespace mpp
