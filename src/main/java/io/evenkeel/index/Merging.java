package io.evenkeel.index;

import org.apache.lucene.index.ConcurrentMergeScheduler;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.TieredMergePolicy;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** When and how one index's segments are merged. */
final class Merging {
  private static final Logger LOG = LoggerFactory.getLogger(Merging.class);

  /** Lucene's default of 16 would rewrite that much for every few small refreshes. */
  private static final double SMALLEST_TIER_MIB = 1;

  private final TieredMergePolicy policy = new TieredMergePolicy();
  private final double usualLimitMib = policy.getMaxMergedSegmentMB();

  Merging(int segmentsPerTier, int deletedPercent) {
    policy
        .setFloorSegmentMB(SMALLEST_TIER_MIB)
        .setSegmentsPerTier(segmentsPerTier)
        .setMaxMergeAtOnce(segmentsPerTier)
        .setDeletesPctAllowed(deletedPercent)
        .setMaxCFSSegmentSizeMB(StagingDirectory.SMALL_MIB); // A larger copy saves few files.
  }

  IndexWriterConfig applyTo(IndexWriterConfig config) {
    var scheduler =
        new ConcurrentMergeScheduler() {
          // The default would end the process. The indexer learns of it from its next call.
          @Override
          protected void handleMergeException(Throwable cause) {
            if (cause instanceof Error error) {
              throw error;
            }
            LOG.warn("a merge of the search index failed: {}", cause.toString());
          }
        };
    // Large merges take turns, to leave searches the core. Those under 50 MiB never wait.
    scheduler.setMaxMergesAndThreads(8, 1);
    return config
        .setMergeScheduler(scheduler)
        .setMergePolicy(policy)
        .setMaxFullFlushMergeWaitMillis(0);
  }

  /** Starts no merge that would make a larger segment, until {@link #liftLimit}. */
  void limitTo(long bytes) {
    policy.setMaxMergedSegmentMB(bytes / (double) (1 << 20));
  }

  void liftLimit() {
    policy.setMaxMergedSegmentMB(usualLimitMib);
  }
}
