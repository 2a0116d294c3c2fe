package io.evenkeel.search;

import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.ApiException;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Says why a search is shed. Searches wait longer in an outage, and servers that are coming back
 * have little time for them. So while an index's answers lack some servers, its refusals name them.
 * Thread-safe.
 */
final class Refusals {
  /** Wrapped once, or every refusal would fill in a wrapper's stack trace. */
  @SuppressWarnings("StaticAssignmentOfThrowable") // Nobody reads its stack trace.
  private static final CompletionException OVERLOAD =
      new CompletionException(ApiException.overloaded("too many searches are waiting"));

  private record Outage(long indexId, List<ServerInfo> missing, CompletionException refusal) {}

  /** The last to be met, until its index has a complete answer. */
  private volatile @Nullable Outage outage;

  /** Notes whom an answer lacked, unless it timed out. */
  void answered(long indexId, List<ServerInfo> missing) {
    Outage known = outage;
    boolean isOfIndex = known != null && known.indexId == indexId;
    if (missing.isEmpty()) {
      if (isOfIndex) {
        outage = null;
      }
    } else if (known == null || !isOfIndex || !known.missing.equals(missing)) {
      String reason =
          "the search was refused, since others are waiting while there is no answer for the listings of "
              + missing.stream().map(ServerInfo::name).toList();
      outage =
          new Outage(indexId, missing, new CompletionException(ApiException.overloaded(reason)));
    }
  }

  CompletionException of(long indexId) {
    Outage known = outage;
    return known != null && known.indexId == indexId ? known.refusal : OVERLOAD;
  }
}
