#pragma once

#include "host/error_boundary.h"

extern "C" {
#include "access/table.h"
#include "utils/rel.h"
}

namespace mpp {

// Holds a relcache reference. The AccessShareLock lasts until the end of the transaction.
class OpenRelation {
 public:
  explicit OpenRelation(Oid relation_oid)
      : relation_(call_host([&] { return table_open(relation_oid, AccessShareLock); })) {}
  OpenRelation(const OpenRelation&) = delete;
  OpenRelation& operator=(const OpenRelation&) = delete;
  ~OpenRelation() { table_close(relation_, NoLock); }

  [[nodiscard]] Relation get() const { return relation_; }
  Relation operator->() const { return relation_; }

 private:
  Relation relation_;
};

}  // namespace mpp
