package io.evenkeel.index;

import io.evenkeel.index.base.PagedOutBase;
import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.kernel.Reuse;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some shares as of one map version and one moment, which later writes do not change. Several
 * threads may search it at once. Close it after the last search has ended.
 */
public final class View implements AutoCloseable {
  /**
   * What it shows of its snapshot.
   *
   * @param shown for each progress, the last position whose edits it may show
   */
  @SuppressWarnings("ArrayRecordComponent") // Never changed or compared.
  record Scope(
      List<ShownSegment> segments, List<Integer> refused, List<Progress> progress, long[] shown) {}

  /**
   * How much of a group's log it shows.
   *
   * @param copy the group whose log that is. It is another if this server is a split behind or
   *     ahead
   * @param position up to which the index has the log
   * @param firstHidden the first edit of its shares that the cut leaves out, if any
   */
  public record Progress(int group, int copy, long position, @Nullable Hidden firstHidden) {
    /** Up to where it shows every write to its shares. */
    public long wholeTo() {
      return firstHidden == null ? position : firstHidden.position - 1;
    }

    /** Whether the cut leaves out a write before that sequence number. */
    public boolean hidesBefore(long seqNo) {
      return firstHidden != null && firstHidden.seqNo < seqNo;
    }
  }

  /** An edit that is indexed and not shown. */
  public record Hidden(long position, long seqNo) {}

  private final Snapshot snapshot;
  private final Scope scope;
  private final Runnable onSuspectedDamage;
  private boolean closed;

  View(Snapshot snapshot, Scope scope, Runnable onSuspectedDamage) {
    this.snapshot = snapshot;
    this.scope = scope;
    this.onSuspectedDamage = onSuspectedDamage;
  }

  /** A view of an index that is not here, which refuses every share. */
  static View refusing(List<Share> wanted) {
    List<Integer> groups = wanted.stream().map(Share::group).distinct().toList();
    var scope = new Scope(List.of(), groups, List.of(), new long[0]);
    return new View(Snapshot.nothing(0), scope, () -> {});
  }

  /** The wanted groups that cannot be answered at that version. Searches see none of them. */
  public List<Integer> refused() {
    return scope.refused();
  }

  /** How many of the index's listings this server serves, shown here or not. */
  public long servedByServer() {
    return snapshot.served().count();
  }

  /** That of the groups which it answers. */
  public List<Progress> progress() {
    return scope.progress();
  }

  /**
   * The last position of a copy's log whose edits it may show of a wanted group. That is past the
   * cut if the index could not leave them out. For a copy that it does not read, it is the highest
   * of those that it does, and 0 if the group is refused.
   */
  public long shown(int group, int copy) {
    long highest = 0;
    for (int i = 0; i < scope.shown.length; i++) {
      Progress each = scope.progress.get(i);
      if (each.group == group && each.copy == copy) {
        return scope.shown[i];
      } else if (each.group == group) {
        highest = Math.max(highest, scope.shown[i]);
      }
    }
    return highest;
  }

  /**
   * Starts to page in what it shows, which a search would otherwise wait for. The result fails if
   * that does, and is null if there is nothing to page in.
   */
  public @Nullable CompletableFuture<?> pageIn() {
    CompletableFuture<?> all = null;
    for (ShownSegment shown : scope.segments()) {
      if (shown.segment() instanceof PagedOutBase base && !base.isResident()) {
        all = all == null ? base.pageInSoon() : CompletableFuture.allOf(all, base.pageInSoon());
      }
    }
    return all;
  }

  /** The owners of the shares that it cannot search until it has been paged in. */
  public Set<Integer> pagedOutOwners() {
    return scope.segments().stream()
        .filter(shown -> !shown.segment().isResident())
        .flatMap(
            shown -> IntStream.range(0, shown.segment().roles().size()).map(shown.owners()).boxed())
        .collect(Collectors.toSet());
  }

  /**
   * Answers the plan.
   *
   * @throws UncheckedIOException if the index cannot be read. It is then checked, and rebuilt if it
   *     is damaged
   */
  public void search(Plan plan, AnswerWriter answer) {
    read(segments -> Kernel.search(segments, plan, Reuse.OF_PROCESS, answer));
  }

  /** As {@link Kernel#expect}. It fails as a search does. */
  public void expect(List<Plan> plans) {
    read(segments -> Kernel.expect(segments, plans));
  }

  /** Reads its segments, which must not escape. It fails as a search does. */
  public void read(Consumer<List<ShownSegment>> reading) {
    if (closed) {
      throw new IllegalStateException("the view is closed");
    }
    try {
      reading.accept(scope.segments());
    } catch (InternalError | IndexOutOfBoundsException e) {
      // The first is how Java reports a mapped page that the disk cannot give.
      onSuspectedDamage.run();
      throw new UncheckedIOException(new IOException("the index cannot be read", e));
    }
  }

  List<ShownSegment> segments() {
    return scope.segments();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      snapshot.release();
    }
  }
}
