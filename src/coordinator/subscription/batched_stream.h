#pragma once

namespace mpp {

// Makes the workers of subscriptions read ahead in their streams, and apply changes in batches.
void install_subscription_batches();

}  // namespace mpp
