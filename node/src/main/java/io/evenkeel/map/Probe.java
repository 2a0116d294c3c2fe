package io.evenkeel.map;

import static java.util.Objects.requireNonNullElse;

import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.runtime.Message;
import io.evenkeel.wire.Since;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The leading coordinator's question to a server: are you running, and which map do you have? */
public record Probe() implements Bypass.Passable<Probe.Reply> {
  /**
   * The run that answered, its version of the map, its groups' commits, its disk's level, and
   * whether its disk or index has stopped.
   *
   * @param progress rises while the server takes copies or builds its search index, and falls when
   *     it starts them again
   * @param history the end of its map's, or null if that has none
   */
  public record Reply(
      long bootId,
      long mapVersion,
      List<LogPosition> commits,
      Level disk,
      @Since(16) Boolean stuck,
      CatalogHistory.@Since(CatalogHistory.LEVEL) @Nullable Point history,
      @Since(Reply.PROGRESS_LEVEL) Long progress) {
    static final int PROGRESS_LEVEL = 18;

    public Reply {
      stuck = Boolean.TRUE.equals(stuck);
      progress = requireNonNullElse(progress, 0L);
    }
  }

  /** Asks a server whether the one of that id answers it. */
  public record Reach(int server) implements Bypass.Passable<Boolean> {}

  /** Asks a server how many of its neighbours answer it. */
  public record Hearing() implements Bypass.Passable<Integer> {}

  /** Asks one run of a server whether it could lead a group that has committed that entry. */
  public record AskSuccessor(int group, long bootId, long entryEpoch, long position)
      implements Bypass.Passable<Successor> {}

  /**
   * A server's answer to that.
   *
   * @param heard how many of its neighbours answer it, or 0 if it could not lead
   * @param owners the servers that its log's listings name
   */
  public record Successor(int heard, List<Integer> owners) {}

  /** Asks a router how far it has seen these groups commit, as the asker's map has them. */
  @Since(AskCommits.LEVEL)
  public record AskCommits(long founding, Ranges ranges, List<Integer> groups)
      implements Bypass.Passable<Seen> {
    public static final int LEVEL = 16;
  }

  /** A router's answer to that. It leaves out the groups of which it has seen nothing. */
  @Since(AskCommits.LEVEL)
  public record Seen(List<LogPosition> commits) {}

  /**
   * Tells one run of a server of commits that it should have, unless it has gone back in time. It
   * answers false if it is to be told again.
   */
  @Since(AskCommits.LEVEL)
  public record Remind(long bootId, List<LogPosition> commits) implements Bypass.Passable<Boolean> {
    public static final Duration TIMEOUT = Duration.ofSeconds(2);
  }

  /** Asks a server whether it has a sound copy of any of those groups. */
  @Since(16)
  public record AskCopies(List<Integer> groups) implements Bypass.Passable<Boolean> {}

  /** Tells a coordinator that the sender knows a map which the coordinators' may not cover. */
  public record Offer() implements Message {}

  /**
   * Asks whether a server knows the same map, at less cost than a {@link Fetch}. One that follows a
   * map answers once it has reached that version.
   *
   * @param checksum {@linkplain MapMerger#checksum that} of the leader's map of that version
   */
  public record Compare(long version, long checksum) implements Bypass.Passable<Fingerprint> {}

  /** A server's name, and the {@linkplain MapMerger#fingerprint fingerprint} of its map. */
  public record Fingerprint(String server, long map, Match match) {}

  /** How the map that a server follows compares with the leader's, at one version. */
  public enum Match {
    /** Also if it follows none yet, since it will start from a whole one. */
    SAME,
    /** It has versions that the coordinators lost and then used again. */
    FORKED,
    /** It has skipped that version, or passed it too long ago. */
    UNKNOWN
  }

  /** Asks for a server's whole map, when it may have what the coordinators' lacks. */
  public record Fetch() implements Bypass.Passable<ClusterMap> {
    @Override
    public boolean bulky() {
      return true;
    }
  }
}
