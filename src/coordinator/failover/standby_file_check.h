#pragma once

namespace mpp {

// Verifies a standby's files of logged_file.h, without which it cannot serve after a promotion.
class StandbyFileCheck {
 public:
  // Call it outside a transaction. Reads the files about once a second, and logs new damage.
  // If `is_disk_current`, also passes the replayed nodes to discard_required_nodes().
  void run_tick(bool is_disk_current);
  [[nodiscard]] bool has_damage() const { return has_damage_; }

 private:
  int remaining_tick_count_ = 0;
  bool has_damage_ = false;
  bool has_discarded_nodes_ = false;
};

}  // namespace mpp
