#include "tools/detection/detection_meter.h"

#include <gmock/gmock.h>

#include "tools/generator/compute.h"

namespace pagestore::detection {
namespace {

DetectionReport measure_generator(generator::ComputeOptions options) {
  options.page_count = 200;
  generator::Compute compute(options);
  DetectionMeter meter(3);
  for (int index = 0; index < 64; ++index) {
    const postgres::WalCursor cursor = compute.get_cursor();
    CHECK(meter.add_chunk(cursor, compute.generate_nonempty_append(128 * kKiB).chunk));
  }
  return meter.finish();
}

TEST(DetectionMeterTest, DigestsDetectEveryPlantedDefect) {
  const DetectionReport report = measure_generator({.checkpoint_interval_bytes = 2 * kMiB});
  EXPECT_THAT(report.false_alarms, testing::IsEmpty());
  for (const storage::ReplayDefect defect : storage::kReplayDefects) {
    const DefectCounts& counts = report.defects.at(std::string(get_hook_name(defect)));
    EXPECT_GT(counts.planted_count, 100) << get_hook_name(defect);
    EXPECT_EQ(counts.detected_count, counts.planted_count) << get_hook_name(defect);
  }
  // A dropped clear is detected by the page's next piece, which the last one may not have yet.
  const DefectCounts& clears = report.defects.at("defect.router.drop_vm_clears");
  EXPECT_GT(clears.detected_count, 10);
  EXPECT_EQ(clears.detected_count + clears.pending_count, clears.planted_count);
}

TEST(DetectionMeterTest, WrongByteEscapesWithoutEvidence) {
  const DetectionReport report = measure_generator({.emits_digests = false});
  const DefectCounts& counts = report.defects.at("defect.replay.write_wrong_byte");
  EXPECT_LT(counts.detected_count, counts.planted_count / 2);
}

}  // namespace
}  // namespace pagestore::detection
