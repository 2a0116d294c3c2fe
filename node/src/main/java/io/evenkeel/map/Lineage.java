package io.evenkeel.map;

import io.evenkeel.wire.Since;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What tells a later map from one that only has a higher version, as an old one soon has.
 *
 * @param founding drawn at random before the groups are laid out, so that two clusters made from
 *     the same settings differ. It is 0 until then, and in a cluster that d0e3946 or 47c6f86 made
 * @param deleted the indexes that were deleted, which a map that merely lacks them does not prove
 * @param pinnedAt a version that had these pinned words, so that of two lists the newer has the
 *     higher one. It is 0 in a map of an earlier release that did not note it
 */
public record Lineage(long founding, List<Deleted> deleted, @Since(7) Long pinnedAt) {
  public static final Lineage NONE = new Lineage(0, List.of());

  /** That of a map that was lost, and may have had any founding. No drawn one is even. */
  public static final Lineage LOST = new Lineage(2, List.of());

  /**
   * An id alone is not enough, since a map that went back in time can give it out again. With a
   * time of {@link #UNRECORDED}, it stands for whatever was deleted up to that version of the map.
   */
  public record Deleted(long id, long createdMillis) {
    private static final long UNRECORDED = Long.MIN_VALUE;

    static Deleted of(IndexInfo index) {
      return new Deleted(index.id(), index.createdMillis());
    }
  }

  public Lineage {
    deleted = List.copyOf(deleted);
    pinnedAt = Objects.requireNonNullElse(pinnedAt, 0L);
  }

  public Lineage(long founding, List<Deleted> deleted) {
    this(founding, deleted, 0L);
  }

  /** The last version that a release which recorded no deletions made, or 0 if none is known. */
  public long upgradedAt() {
    return deleted.stream()
        .filter(each -> each.createdMillis == Deleted.UNRECORDED)
        .mapToLong(Deleted::id)
        .max()
        .orElse(0);
  }

  boolean wasUpgradedOnce() {
    return deleted.stream().filter(each -> each.createdMillis == Deleted.UNRECORDED).count() == 1;
  }

  /** Whether a release that drew no founding may have made the cluster. */
  public boolean mayBeOfAnEarlierRelease() {
    return founding == 0 || equals(LOST);
  }

  Lineage upgradedAt(long version) {
    return with(List.of(new Deleted(version, Deleted.UNRECORDED)));
  }

  Lineage pinnedAt(long version) {
    return new Lineage(founding, deleted, version);
  }

  Lineage founded(long drawn) {
    return new Lineage(drawn, deleted, pinnedAt);
  }

  /** Whether an index of that id, which the map lacks, is known to have been deleted. */
  public boolean explainsAbsence(long indexId) {
    return indexId <= upgradedAt() || deleted.stream().anyMatch(each -> each.id == indexId);
  }

  boolean deletes(IndexInfo index) {
    return deleted.contains(Deleted.of(index));
  }

  Lineage with(List<Deleted> more) {
    return more.isEmpty()
        ? this
        : new Lineage(
            founding, Stream.concat(deleted.stream(), more.stream()).distinct().toList(), pinnedAt);
  }
}
