package io.evenkeel.fanout;

import io.evenkeel.index.Share;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.replication.TimedEdits;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.wire.Since;
import io.evenkeel.wire.Tag;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The messages of a fan-out. Costly frames and their replies keep off the urgent connection. */
final class Protocol {
  private Protocol() {}

  sealed interface AskFrame extends NodeRequest<Reply> {
    Frame frame();

    @Override
    default boolean bulky() {
      return frame().costly();
    }
  }

  /** Asks a server for one answer over all the shares, whether it owns them or covers them. */
  record AskShares(Frame frame, Glossary.Known known, List<Share> shares, @Since(16) Hold hold)
      implements AskFrame, Message.OfListings {
    AskShares(Frame frame, Glossary.Known known, List<Share> shares, Hold hold) {
      this.frame = frame;
      this.known = known;
      this.shares = shares;
      this.hold = Objects.requireNonNullElse(hold, Hold.NONE);
    }
  }

  /**
   * Asks a router, under that {@link Duty}, for the owners from {@code first} to {@code last}. The
   * covers move some shares into that range, and some out.
   */
  record AskRange(
      Frame frame, Glossary.Known known, int duty, int first, int last, List<Cover> covers)
      implements AskFrame, Message.ToRelay {
    @Override
    public boolean isPassedOn() {
      return duty == Duty.ROOT;
    }
  }

  /** Says that nobody waits for a request any longer. It follows that on the same connection. */
  @Tag("FanOut$Cancel")
  record Cancel(long request, boolean costly) implements NodeRequest<Boolean> {
    @Override
    public boolean bulky() {
      return costly;
    }
  }

  /**
   * The packed answer to each job, or no bytes if everything was refused.
   *
   * @param leftOut the shares that the answers leave out, which the asker may get elsewhere
   * @param newestMap the answering node's map version, from which the asker may catch up
   * @param outlook that of a range's relay, and otherwise null
   * @param load how busy the server is in the frame's lane, or the relay's range
   * @param heldNanos for how long the answering node had the request
   * @param queueFull whether it is a refusal from a node whose queue has no room
   * @param lagging the groups that a server refused only for {@linkplain Lagging lagging}
   * @param path that of the answers, as far as the answering node knows it
   * @param earlyNanos for how long the answers may not be shown, since they have edits that are not
   *     due
   */
  record Reply(
      byte[] answers,
      Glossary.Supplement glossary,
      List<Share> leftOut,
      Coverage coverage,
      long newestMap,
      Rota.@Nullable Outlook outlook,
      Load load,
      long heldNanos,
      boolean queueFull,
      @Since(16) List<Integer> lagging,
      @Since(17) @Nullable CriticalPath path,
      @Since(TimedEdits.LEVEL) Long earlyNanos) {
    Reply {
      earlyNanos = Objects.requireNonNullElse(earlyNanos, 0L);
      lagging = Objects.requireNonNullElse(lagging, List.of());
    }

    /** One that {@link #with} has yet to complete. */
    Reply(
        byte[] answers,
        Glossary.Supplement glossary,
        List<Share> leftOut,
        Coverage coverage,
        long newestMap,
        @Nullable CriticalPath path,
        long earlyNanos) {
      this(
          answers,
          glossary,
          leftOut,
          coverage,
          newestMap,
          null,
          Load.UNKNOWN,
          0,
          false,
          List.of(),
          path,
          earlyNanos);
    }

    static Reply refusal(boolean outdated, long newestMap) {
      return new Reply(
          new byte[0],
          Glossary.Supplement.NONE,
          List.of(),
          new Coverage(List.of(), outdated, 0, -1),
          newestMap,
          null,
          0);
    }

    Reply with(Load newest, long nanos) {
      return new Reply(
          answers,
          glossary,
          leftOut,
          coverage,
          newestMap,
          outlook,
          newest,
          nanos,
          queueFull,
          lagging,
          path,
          earlyNanos);
    }

    Reply withOutlook(Rota.@Nullable Outlook newest) {
      return new Reply(
          answers,
          glossary,
          leftOut,
          coverage,
          newestMap,
          newest,
          load,
          heldNanos,
          queueFull,
          lagging,
          path,
          earlyNanos);
    }

    Reply withQueueFull(boolean full) {
      return new Reply(
          answers,
          glossary,
          leftOut,
          coverage,
          newestMap,
          outlook,
          load,
          heldNanos,
          full,
          lagging,
          path,
          earlyNanos);
    }

    Reply withLagging(List<Integer> groups) {
      return new Reply(
          answers,
          glossary,
          leftOut,
          coverage,
          newestMap,
          outlook,
          load,
          heldNanos,
          queueFull,
          groups,
          path,
          earlyNanos);
    }

    long bytes() {
      return (long) answers.length + glossary.values().length;
    }

    boolean isRefusal() {
      return answers.length == 0;
    }
  }
}
