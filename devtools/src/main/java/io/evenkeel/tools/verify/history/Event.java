package io.evenkeel.tools.verify.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;

/** One line of a history. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
  /** The status of a request that was sent, and whose reply never came. */
  int NO_REPLY = 0;

  /** The status of a request that no router took, since it was stopping or had stopped. */
  int NOT_SENT = -1;

  /** The status of a 500 that says that its request may have been applied, wholly or in part. */
  int UNKNOWN = 500;

  /** The status of any other 500, and of a bulk item that is missing from its reply. */
  int BROKEN = -2;

  /** When and where a request went, and the HTTP status of its reply or of its bulk item. */
  record Call(int router, long start, long end, int status) {
    public boolean refused() {
      return status == 429 || status == 503 || status == NOT_SENT;
    }
  }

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

  /**
   * What the reply to an acknowledged write said.
   *
   * @param refreshed whether a refresh was asked for, and every server confirmed it
   */
  record Receipt(long version, long seqNo, long term, int copies, boolean refreshed) {
    public static final Receipt NONE = new Receipt(0, 0, 0, 0, false);

    /** That of a superseded write. */
    public static final long NO_SEQ_NO = (1L << 53) - 1;
  }

  /** The span of time in which a request's last byte left its client. */
  record Sent(long from, long by) {}

  /** A write and its reply. */
  record Write(Call call, WriteIntent change, Receipt receipt, Sent sent) implements Event {
    /** One that may have left its client at any time during the call. */
    public Write(Call call, WriteIntent change, Receipt receipt) {
      this(call, change, receipt, new Sent(call.start(), call.end()));
    }

    public long version() {
      return receipt.version();
    }

    /** Whether its reply says that it was stored. */
    public boolean acknowledged() {
      return !superseded() && (call.status() / 100 == 2 || (call.status() == 404 && version() > 0));
    }

    /** Whether its reply says that a later write has replaced it, so that it was never stored. */
    public boolean superseded() {
      return call.status() == 200 && receipt.seqNo() == Receipt.NO_SEQ_NO;
    }

    /** Whether the listing's state forbade it. */
    public boolean conflicted() {
      return call.status() == 409
          || (call.status() == 404 && change.verb() == WriteIntent.Verb.UPDATE);
    }

    public boolean mayHaveApplied() {
      return !conflicted() && !call.refused() && !superseded();
    }
  }

  /**
   * A {@code _delete_by_query} of the listings of a block that have a shade.
   *
   * @param revision what the listings that it deletes then have
   * @param deleted the count in the reply, or {@link #NO_COUNT}
   * @param refreshed whether it was asked to refresh
   */
  record Sweep(Call call, String block, int shade, long revision, long deleted, boolean refreshed)
      implements Event {
    public static final long NO_COUNT = -1;
  }

  /**
   * A deletion of the index, which holds only one block.
   *
   * @param revision what the block's listings then have
   * @param confirmed whether the reply said that every server knows
   */
  record Drop(Call call, String block, long revision, boolean confirmed) implements Event {
    /** Whether there is no need to ask again. */
    public boolean decided() {
      return call.status() == 200 || call.status() == 404;
    }
  }

  /**
   * A request that changes an index, an alias or the cluster. All that it names was there.
   *
   * @param request its method, path and body
   * @param error the type of the error in the reply, or empty
   */
  record Admin(Call call, String request, String error) implements Event {
    /** Whether it may have been carried out, although its reply did not say so. */
    public boolean inDoubt() {
      return call.status() == NO_REPLY || call.status() == UNKNOWN;
    }
  }

  /** A {@code _refresh}, and whether every server confirmed it. */
  record Refresh(Call call, boolean confirmed) implements Event {}

  /**
   * A whole {@code _export}. Its pages are recorded as gets.
   *
   * @param missing the anchors that were on no page
   * @param repeated the ids that came twice
   */
  record Export(Call call, List<String> missing, List<String> repeated) implements Event {}

  /** A get of several ids. Those that could not be read are in neither list. */
  record Get(Call call, List<Shown> found, List<String> absent) implements Event {}

  /**
   * A search for the listings of a block that have a shade, with a facet on their ids.
   *
   * @param shade {@link WriteIntent#ANY_SHADE} for all
   */
  record Search(
      Call call,
      String block,
      int shade,
      Coverage coverage,
      List<Shown> hits,
      Map<String, Long> facet)
      implements Query {}

  /**
   * The same without hits.
   *
   * @param faceted whether it was a search with that facet, or else a {@code _count}
   */
  record Count(
      Call call,
      String block,
      int shade,
      Coverage coverage,
      boolean faceted,
      Map<String, Long> facet)
      implements Query {}

  /**
   * A search or count of anchors. Hits are their numbers, and the facet is by slice.
   *
   * @param strict whether it forbade a partial answer
   */
  record Census(
      Call call,
      AnchorQuestion question,
      boolean strict,
      Coverage coverage,
      List<Integer> hits,
      Map<String, Long> facet)
      implements Query {}

  /**
   * A look at the cluster's worst word, and the listings moved so far.
   *
   * @param healthy whether, both before and after, all nodes were up and in sync and no new server
   *     was filling. The colour of health does not matter.
   * @param ratio as reported
   * @param counted the same word's ratio in the servers' real indexes, or 0 if it was not counted
   * @param filling whether the cluster said that a server was filling, and so was not green
   * @param partial whether the report lacked a server's counts
   */
  record Health(
      long time,
      boolean healthy,
      String word,
      double ratio,
      double counted,
      long moved,
      boolean filling,
      boolean partial)
      implements Event {
    public static final double PROMISED_RATIO = 1.3;

    double worst() {
      return Math.max(ratio, counted);
    }
  }

  /** The cluster's feature level, when a look first saw it. */
  record Level(long time, int level) implements Event {}

  /** The servers of a green cluster, and which of them serves each of the highest anchors. */
  record Survey(long time, List<String> servers, Map<Integer, String> owners) implements Event {}

  /** A fault, from its start until the cluster was whole again or the next one began. */
  record Fault(long start, long end, String kind, String detail) implements Event {}

  /** Something that was waited for, and whether it came. */
  record Awaited(long time, Promise promise, boolean came, String what) implements Event {}

  /** The last line of a run that was not cut short. */
  record End(long time) implements Event {}
}
