#pragma once

// This directory installs each of PostgreSQL's statement and transaction hooks once, and calls the
// extension's stages in order. PostgreSQL's errors pass through these frames, so none holds an
// object with a destructor.

#include "postgres/server.h"

extern "C" {
#include "access/xact.h"
}

namespace mpp {

void install_planner_hooks();
void install_executor_hooks();
void install_utility_hooks();
void install_object_hooks();
void install_transaction_hooks();

// A transaction callback that collects the votes of the data nodes before a foreign server commits.
void handle_early_pre_commit(XactEvent event, void* argument);

template <typename Hook>
Hook get_hook_or(Hook hook, Hook standard_function) {
  return hook != nullptr ? hook : standard_function;
}

void call_if_set(auto hook, auto... arguments) {
  if (hook != nullptr) hook(arguments...);
}

}  // namespace mpp
