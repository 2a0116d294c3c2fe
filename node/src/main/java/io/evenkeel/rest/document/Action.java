package io.evenkeel.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Params;
import io.evenkeel.replication.Condition;
import io.evenkeel.rest.Bytes;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.Limits;
import io.evenkeel.runtime.ApiException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One write as the client stated it.
 *
 * @param body the listing or the update, not yet checked; empty for a delete
 * @param retries how often an update may start again after another write came between
 * @param lenient the listing is stored even if it does not fit the mapping, and adds no field to it
 * @param options fields of an update's body that came in its URL or action line instead
 */
record Action(
    Type type,
    String index,
    String id,
    Condition condition,
    Bytes body,
    int retries,
    boolean lenient,
    Map<String, JsonNode> options) {
  Action(Type type, String index, String id, Condition condition, Bytes body, int retries) {
    this(type, index, id, condition, body, retries, false, Map.of());
  }

  Action leniently() {
    return new Action(type, index, id, condition, body, retries, true, options);
  }

  /** The same with one option, unless that is null. */
  Action withOption(String name, @Nullable JsonNode value) {
    return value == null
        ? this
        : new Action(type, index, id, condition, body, retries, lenient, Map.of(name, value));
  }

  /** The same under the condition that its body states, if any. */
  Action under(Condition stated) {
    if (stated instanceof Condition.None || stated.equals(condition)) {
      return this;
    }
    if (!(condition instanceof Condition.None)) {
      throw Invalid.request("the update has one condition in its body, and another outside it");
    }
    checkFits(type, stated, retries);
    return new Action(type, index, id, stated, body, retries, lenient, options);
  }

  enum Type {
    INDEX,
    CREATE,
    UPDATE,
    DELETE;

    private final String label = name().toLowerCase(Locale.ROOT);

    /** What a request to index is, by its {@code op_type}. */
    static Type indexOrCreate(Params params) {
      return params.choice("op_type", "index", "create").equals("index") ? INDEX : CREATE;
    }

    String label() {
      return label;
    }
  }

  static final Bytes NO_BODY = Bytes.of(new byte[0]);

  /** The version that the high-level Java client sends with a create. */
  private static final String IF_ABSENT = "-4";

  private static final int MAX_RETRIES = 1000;
  private static final int GENERATED_ID_BYTES = 15;
  private static final SecureRandom RANDOM = new SecureRandom();

  /**
   * Reads the conditions from a URL's or an action line's parameters, and makes an id if needed.
   */
  static Action of(
      Type type, @Nullable String index, @Nullable String id, Params params, Bytes body) {
    if (index == null) {
      throw Invalid.request("index is missing");
    }
    Condition condition = condition(type, params);
    int retries = params.count("retry_on_conflict", 0, MAX_RETRIES);
    if (id == null && (type == Type.UPDATE || type == Type.DELETE)) {
      throw Invalid.request("id is missing");
    }
    if (id == null && !(condition instanceof Condition.None)) {
      throw Invalid.request("an id must be provided if version type or value are set");
    }
    checkFits(type, condition, retries);
    return new Action(type, index, id == null ? generateId() : id, condition, body, retries);
  }

  private static void checkFits(Type type, Condition condition, int retries) {
    if (type == Type.CREATE && !(condition instanceof Condition.None)) {
      throw Invalid.request(
          condition instanceof Condition.External
              ? "create operations only support internal versioning. use index instead"
              : "create operations do not support compare and set. use index instead");
    }
    if (type == Type.UPDATE
        && (condition instanceof Condition.External || condition instanceof Condition.Exported)) {
      throw Invalid.request("external versioning is not supported by the update API");
    }
    if (type == Type.UPDATE && retries > 0 && condition instanceof Condition.IfSeqNo) {
      throw Invalid.request("compare and write operations can not be retried");
    }
  }

  static String versionType(Params params) {
    return params.choice("version_type", "internal", "external", "external_gt", "external_gte");
  }

  static Condition condition(Type type, Params params) {
    boolean exported = "exported".equals(params.get("version_type"));
    String versionType = exported ? "exported" : versionType(params);
    boolean external = !versionType.equals("internal");
    if (params.has("if_seq_no") || params.has("if_primary_term")) {
      if (external || params.has("version")) {
        throw Invalid.request("compare and write operations can not use versioning");
      }
      return ifSeqNo(params.number("if_seq_no", -1), params.number("if_primary_term", -1));
    }
    if (external) {
      long version = params.number("version", -1);
      if (version < 0) {
        throw Invalid.request("version type [" + versionType + "] needs a version of 0 or more");
      }
      return exported
          ? new Condition.Exported(version)
          : new Condition.External(version, versionType.equals("external_gte"));
    }
    if (params.has("version")
        && !(type == Type.CREATE && IF_ABSENT.equals(params.get("version")))) {
      throw Invalid.request(
          "internal versioning can not be used for optimistic concurrency control. Please use `if_seq_no` and `if_primary_term` instead");
    }
    return Condition.NONE;
  }

  private static Condition ifSeqNo(long seqNo, long term) {
    if (seqNo < 0 || term < 0) {
      throw Invalid.request("if_seq_no and if_primary_term must both be set, and not negative");
    }
    return new Condition.IfSeqNo(seqNo, term);
  }

  private static String generateId() {
    byte[] bytes = new byte[GENERATED_ID_BYTES];
    RANDOM.nextBytes(bytes);
    return Base64.getUrlEncoder().encodeToString(bytes);
  }

  /** Throws a 400 unless the id can be stored. In a bulk that fails this action alone. */
  void checkId() {
    byte[] utf8 = id.getBytes(UTF_8);
    if (utf8.length == 0) {
      throw ApiException.badRequest("if _id is specified it must not be empty");
    }
    if (utf8.length > Limits.ID_BYTES) {
      throw Invalid.request(
          "id [%s] is too long, must be no longer than %d bytes but was: %d"
              .formatted(id, Limits.ID_BYTES, utf8.length));
    }
    if (!new String(utf8, UTF_8).equals(id)) {
      throw ApiException.badRequest("the id is not valid Unicode: it has half of a surrogate pair");
    }
  }
}
