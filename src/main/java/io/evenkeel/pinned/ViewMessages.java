package io.evenkeel.pinned;

import io.evenkeel.query.plan.PinnedView;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.store.PinnedReader;
import io.evenkeel.wire.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What routers and servers say of views, besides the plans that name them. */
final class ViewMessages {
  private ViewMessages() {}

  /** Has a server keep all that is replaced in an index, until it learns the view's boundaries. */
  @Since(PinnedView.LEVEL)
  record OpenView(long view, long indexId) implements NodeRequest<ViewOpened> {}

  /** Says that the pins are durable. */
  @Since(PinnedView.LEVEL)
  record ViewOpened(List<Holding> copies) {}

  /** A copy of that depth can tell any boundary from that one on. */
  record Holding(int group, int depth, long from) {}

  /**
   * The reply is how many of them the server had.
   *
   * @param views null for all
   * @param atOnce whether they end now, and not only once their grace is over
   */
  @Since(PinnedView.LEVEL)
  record CloseViews(@Nullable List<Long> views, boolean atOnce)
      implements NodeRequest<ViewsClosed> {}

  @Since(PinnedView.LEVEL)
  record ViewsClosed(int count) {}

  /** Tells a peer of the views that the sender has whole, in the groups that they share. */
  @Since(PinnedView.LEVEL)
  record ViewsInUse(List<InUse> pins) implements NodeRequest<Boolean> {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  record InUse(
      int group, long view, long indexId, long boundary, long keepMillis, long leftMillis) {}

  /**
   * Asks for the versions in a range of hashes that were current at a boundary.
   *
   * @param upTo the asker has kept those that were replaced from this sequence number on
   */
  @Since(PinnedView.LEVEL)
  record AskVersions(
      long view, long indexId, long boundary, long upTo, long firstHash, long lastHash)
      implements NodeRequest<Versions> {
    @Override
    public boolean bulky() {
      return true;
    }
  }

  /**
   * Without a page, it is a refusal.
   *
   * @param has whether the server has the view, and so may give a page later
   */
  @Since(PinnedView.LEVEL)
  record Versions(PinnedReader.@Nullable Page page, boolean has) {}
}
