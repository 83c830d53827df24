// The causes that callers distinguish within an ErrorCode.
#pragma once

#include "base/result.h"

namespace pagestore {

// The numbers are part of the wire format. A receiver treats an unknown one like kNone.
enum class ErrorReason : uint8_t {
  kNone = 0,
  kOrphanDelta = 1,           // kCorruption: a key has a delta, but no page to apply it to.
  kFailedVerification = 2,    // kCorruption: a key is quarantined after a failed verification.
  kOutsideTokenValidity = 3,  // kUnauthenticated: a token has expired or is not valid yet.
  kNoReadLease = 30,          // kUnavailable: a replica may lack a finding of its log.
  kPendingFinding = 31,  // kUnavailable: a key has failed verification, which is not final yet.
  // kCorruption: replay contradicts evidence. These three stand for the values of FailureTraits.
  kUnconfirmedFreeSpace = 32,
  kImageMismatch = 33,
  kImageMismatchAndUnconfirmedFreeSpace = 34,
  kUnassignedId = 50,  // kNotFound: etcd has never assigned the database's ID, so none is deleted.
  kNoSpace = 70,       // Any code: a disk, a quota or an object store is full.
  kS3Refusal =
      71,  // Any code: an S3 server's error other than NoSuchKey, NoSuchBucket and kNoSpace.
};

}  // namespace pagestore
