package io.evenkeel.pinned;

import io.evenkeel.query.plan.PinnedView;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.store.Pin;
import io.evenkeel.store.PinnedReader;
import io.evenkeel.wire.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What routers and servers say of views, besides the plans that name them. */
final class ViewMessages {
  static final int OWNERS_LEVEL = 18;

  private ViewMessages() {}

  /** Has a server keep all that is replaced in an index, until it learns the view's span. */
  @Since(PinnedView.LEVEL)
  record OpenView(long view, long indexId) implements NodeRequest<ViewOpened> {}

  /**
   * Says that the pins are durable.
   *
   * @param full whether there are none, since the disk has no room for any write
   */
  @Since(PinnedView.LEVEL)
  record ViewOpened(List<Holding> copies, boolean full) {}

  /** A copy of that depth has kept what was replaced from one sequence number up to the next. */
  record Holding(int group, int depth, long from, long nextSeqNo) {}

  /** Counts as a search of the view. The reply comes once the pins are durable. */
  @Since(PinnedView.LEVEL)
  record UseView(long indexId, PinnedView view) implements NodeRequest<Boolean> {}

  /**
   * The reply is how many of them the server had.
   *
   * @param views null for all
   * @param pointsInTime whether all means those, whose ids are odd, or else the scrolls
   */
  @Since(PinnedView.LEVEL)
  record CloseViews(@Nullable List<Long> views, boolean pointsInTime)
      implements NodeRequest<ViewsClosed> {}

  /** The same for all the views of one kind that have that {@linkplain ViewIds owner}. */
  @Since(OWNERS_LEVEL)
  record CloseViewsOf(int owner, boolean pointsInTime) implements NodeRequest<ViewsClosed> {}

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

  /** The span is that of a copy of that depth. */
  record InUse(
      int group,
      int depth,
      long view,
      long indexId,
      Pin.Span span,
      long keepMillis,
      Lifetimes.Life life) {}

  /**
   * Asks for the versions in a range of hashes that a span needs.
   *
   * @param upTo the asker has kept those that were replaced from this sequence number on
   */
  @Since(PinnedView.LEVEL)
  record AskVersions(
      long view, long indexId, Pin.Span span, long upTo, long firstHash, long lastHash)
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
