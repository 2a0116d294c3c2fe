package io.evenkeel.verify.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;

/** One line of a history. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
  /** The status of a request that was sent, and whose reply never came. */
  int NO_REPLY = 0;

  /** The status of a request that no router took. */
  int NOT_SENT = -1;

  /** When and where a request went, and the HTTP status of its reply or of its bulk item. */
  record Call(int router, long start, long end, int status) {}

  /**
   * What a search or a count said of its own completeness.
   *
   * @param exact whether the total's relation was {@code eq}, or for a count, no server failed
   * @param missing the servers that it named
   */
  record Coverage(long total, boolean exact, List<String> missing) {}

  /** A listing in a reply. */
  record Shown(String id, long revision, long version) {}

  /** A request that is spread over all servers. */
  sealed interface Query extends Event {
    Call call();

    Coverage coverage();

    default boolean complete() {
      return call().status() == 200 && coverage().missing().isEmpty();
    }
  }

  /** The first line. */
  record Header(int format, String run) implements Event {}

  /** A write and its reply. The numbers are 0 unless it was acknowledged. */
  record Write(Call call, Change change, long version, long seqNo, long term) implements Event {
    public boolean acknowledged() {
      return call.status() / 100 == 2 || (call.status() == 404 && version > 0);
    }

    public boolean conflicted() {
      return call.status() == 409;
    }

    public boolean refused() {
      return call.status() == 429 || call.status() == 503 || call.status() == NOT_SENT;
    }

    public boolean mayHaveApplied() {
      return !conflicted() && !refused();
    }
  }

  /** A get of several ids. Those that could not be read are in neither list. */
  record Get(Call call, List<Shown> found, List<String> absent) implements Event {}

  /**
   * A search for the listings of a block that have a shade, with a facet on their ids.
   *
   * @param shade {@link Change#ANY_SHADE} for all
   */
  record Search(
      Call call,
      String block,
      int shade,
      Coverage coverage,
      List<Shown> hits,
      Map<String, Long> facet)
      implements Query {}

  /** A search or count of anchors. Hits are their numbers, and the facet is by slice. */
  record Census(
      Call call, Question question, Coverage coverage, List<Integer> hits, Map<String, Long> facet)
      implements Query {}

  /** A look at the cluster: its health, its worst word's ratio and the listings moved so far. */
  record Health(long time, String status, double ratio, long moved) implements Event {}

  /** A fault, from its start until the cluster was whole again or the next one began. */
  record Fault(long start, long end, String kind, String detail) implements Event {}

  /** Something that was waited for, and whether it came. */
  record Awaited(long time, Promise promise, boolean came, String what) implements Event {}

  /** The last line of a run that was not cut short. */
  record End(long time) implements Event {}
}
