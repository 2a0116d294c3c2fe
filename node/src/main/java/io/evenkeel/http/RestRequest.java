package io.evenkeel.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Arrived;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.schema.json.StrictJson;
import java.util.concurrent.Executor;

/**
 * A request that passed every check of its route.
 *
 * @param caller whose role may be more than the route needs
 * @param params the URL's parameters and the path's placeholders
 * @param body whole and decompressed; empty if there was none
 * @param startNanos when its first line was read, on {@link Platform#nanoTime}
 * @param arrived when it reached this machine, on the node's clock
 * @param memory what it holds of the budget until the response is sent. A refusal must end it
 * @param permit ends when the client hangs up, or may have done so unseen
 * @param home where to go on after waiting: a worker if the route blocks, and otherwise in place
 * @param workers for work that may take long
 */
public record RestRequest(
    Caller caller,
    Key key,
    Audit audit,
    Params params,
    byte[] body,
    long startNanos,
    Arrived arrived,
    MemoryBudget.Claim memory,
    Permit permit,
    Executor home,
    Executor workers) {
  /** Throws a 403 unless its credentials include the role. */
  public void require(Role needed, String what) {
    Gate.require(caller.role(), needed, what);
  }

  RestRequest within(Permit other) {
    return new RestRequest(
        caller,
        key,
        audit,
        params,
        body,
        startNanos,
        arrived,
        memory,
        permit.and(other),
        home,
        workers);
  }

  /** The body as an object, which is empty if there is no body. */
  public ObjectNode json() {
    payForTree();
    return Json.parseObject(body);
  }

  /** Charges for the body's tree, which can take thirty times its size. */
  public void payForTree() {
    memory.add(StrictJson.treeBytes(body));
  }

  /** The body as an object, or a 400 if there is none. */
  public ObjectNode requiredJson() {
    var _ = requiredBody();
    return json();
  }

  /** The body, or a 400 if there is none. */
  public byte[] requiredBody() {
    if (body.length == 0) {
      throw new ApiException(400, "parse_exception", "request body is required");
    }
    return body;
  }

  /** The value of a response's {@code took}. */
  public long elapsedMillis() {
    return (Platform.nanoTime() - startNanos) / 1_000_000;
  }
}
