package io.evenkeel.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Platform;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The audit log: a line of JSON in the router's log as each audited call begins and ends, and for
 * each refusal. Each request has one.
 */
public final class Audit {
  private static final Logger LOG = LoggerFactory.getLogger(Audit.class);
  private static final int MOST_CHARS = 2000;

  /** For each user, so that nobody can fill the disk, or drown another's refusals. */
  private static final int REFUSALS_A_SECOND = 100;

  private static final Cache<String, Refusals> REFUSALS =
      Caffeine.newBuilder().maximumSize(10_000).executor(Runnable::run).build();

  /** One that may end only a part of its request, or many. It is logged once. */
  static final class Refusal extends ApiException {
    private static final long serialVersionUID = 1;
    private final AtomicBoolean logged = new AtomicBoolean();

    Refusal(int status, String reason) {
      super(status, "security_exception", reason);
    }
  }

  /** One user's, in the present second. */
  private static final class Refusals {
    private long sinceNanos = System.nanoTime();
    private int logged;
    private long omitted;

    /** Returns how many were left out since the last line, or -1 if this one is too. */
    synchronized long count() {
      if (System.nanoTime() - sinceNanos > Duration.ofSeconds(1).toNanos()) {
        sinceNanos = System.nanoTime();
        logged = 0;
      }
      if (logged == REFUSALS_A_SECOND) {
        omitted++;
        return -1;
      }
      logged++;
      long before = omitted;
      omitted = 0;
      return before;
    }
  }

  /** Work that outlasts its request's reply. */
  private record Task(String id, Supplier<End> awaitEnd) {}

  /**
   * How a task has ended.
   *
   * @param status what a client that waited would have got
   */
  public record End(int status, JsonNode outcome) {}

  private final String user;
  private final String from;
  private final String method;
  private final String url;
  private volatile @Nullable Task task;

  /** {@code from} is the client's address. */
  Audit(String user, String from, String method, String url) {
    this.user = user;
    this.from = from;
    this.method = method;
    this.url = url;
  }

  /**
   * Says that the call goes on as a task, so that its reply is not logged as its end.
   *
   * @param awaitEnd blocks until the task has ended, and may throw its failure
   */
  public void goesOnAs(String id, Supplier<End> awaitEnd) {
    task = new Task(id, awaitEnd);
  }

  void began(byte @Nullable [] shownBody) {
    ObjectNode line = line("began");
    if (shownBody != null) {
      line.put(
          "body", cut(new String(shownBody, 0, Math.min(shownBody.length, 4 * MOST_CHARS), UTF_8)));
    }
    LOG.info("{}", line);
  }

  /** The request has been answered. */
  void ended(int status) {
    Task begun = task;
    if (begun == null) {
      LOG.info("{}", line("ended").put("status", status));
    } else {
      LOG.info("{}", line("accepted").put("task", begun.id).put("status", status));
      Platform.threads(Thread::startVirtualThread).execute(() -> logEnd(begun));
    }
  }

  private void logEnd(Task begun) {
    ObjectNode line = line("ended").put("task", begun.id);
    try {
      End end = begun.awaitEnd.get();
      line.put("status", end.status).set("outcome", end.outcome);
    } catch (RuntimeException e) {
      ApiException error = Errors.explain(e);
      line.put("status", error.status()).put("reason", cut(error.reason()));
    }
    LOG.info("{}", line);
  }

  /**
   * Logs the error if it is a 401 or 403, and returns it. A handler need call this only for one
   * that ends a part of its request, such as an item of a bulk.
   */
  public ApiException noted(ApiException error) {
    if (error instanceof Refusal refusal
        ? refusal.logged.compareAndSet(false, true)
        : error.status() == 401 || error.status() == 403) {
      logRefusal(error);
    }
    return error;
  }

  private void logRefusal(ApiException error) {
    long omitted = REFUSALS.get(user, _ -> new Refusals()).count();
    if (omitted >= 0) {
      ObjectNode line =
          line("refused").put("status", error.status()).put("reason", cut(error.reason()));
      LOG.info("{}", omitted == 0 ? line : line.put("omitted_before", omitted));
    }
  }

  private ObjectNode line(String event) {
    return Json.object()
        .put("event", event)
        .put("user", user)
        .put("from", from)
        .put("request", cut(method + " " + url));
  }

  private static String cut(String text) {
    return text.length() <= MOST_CHARS ? text : text.substring(0, MOST_CHARS) + "...";
  }
}
