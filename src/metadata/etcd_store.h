#pragma once

#include <memory>

#include "metadata/metadata_store.h"
#include "net/system_runtime.h"

namespace pagestore {

// Returns a store on the v3 JSON gateway of an etcd cluster. Each endpoint is HOST:PORT or an http
// or https URL. With the runtime's credentials, HOST:PORT means https with a client certificate.
// Logs in as etcd_login.h describes. Performs no network I/O. The store uses one endpoint until
// that fails; a read then tries the others, whereas a commit returns the failure, because a
// repetition could report a conflict with its own first attempt.
//
// At most three requests are in flight. Concurrent calls share one, so several transactions can get
// the same revision; those never write the same key.
Result<std::unique_ptr<MetadataStore>> open_etcd_store(SystemRuntime& runtime,
                                                       std::vector<std::string> endpoints);

}  // namespace pagestore
