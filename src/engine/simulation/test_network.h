#pragma once

#include <functional>
#include <random>
#include <vector>

namespace mpp {

using Action = std::function<void()>;

// The simulation's randomness, and its messages in flight. They are delayed and reordered.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(uint64_t seed) : random_(seed) {}

  size_t draw(size_t limit) { return random_() % limit; }

  void send_reliably(Action delivery) { messages_.push_back(std::move(delivery)); }
  // Loses one message in 200.
  void send(Action delivery) {
    if (is_reliable || draw(200) > 0) send_reliably(std::move(delivery));
  }

  // Returns false if there is none.
  bool deliver_message() {
    if (messages_.empty()) return false;
    // The oldest messages are the least likely, so some are very late.
    const size_t index = std::max(draw(messages_.size()), draw(messages_.size()));
    const Action delivery = std::move(messages_[index]);
    messages_.erase(messages_.begin() + index);
    if (!is_reliable && draw(100) == 0) {
      stalled_messages_.push_back(delivery);
    } else {
      delivery();
    }
    return true;
  }
  // A stalled message can outlast several changes of the shard map.
  void resume_stalled_messages() {
    for (Action& delivery : std::exchange(stalled_messages_, {}))
      send_reliably(std::move(delivery));
  }

  bool is_reliable = false;

 private:
  std::mt19937_64 random_;
  std::vector<Action> messages_;
  std::vector<Action> stalled_messages_;
};

}  // namespace mpp
