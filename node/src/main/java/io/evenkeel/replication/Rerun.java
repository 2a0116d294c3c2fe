package io.evenkeel.replication;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.script.ScriptText;
import io.evenkeel.query.script.UpdateScript;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.SourceWalker;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.store.Listing;
import io.evenkeel.wire.Since;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Lets a leader run an update's script again, on a listing that was written since its router read
 * it. So a busy counter has no conflicts. The router has checked its own result against the
 * mapping, and found its words. The leader's result must differ from that only where neither can
 * change.
 *
 * @param params a JSON object
 * @param wordless by path, the fields in which it may differ, each with the greatest size that the
 *     script may give its number
 * @param ranNanos when its router's wall clock showed {@code nowMillis}, on that router's own clock
 */
public record Rerun(
    String script,
    String params,
    String index,
    long nowMillis,
    Map<String, Double> wordless,
    @Since(Asked.LEVEL) @Nullable Long ranNanos) {
  public static final int LEVEL = 17;

  /** It runs on the leader's loop, so all of it is small. */
  private static final int MOST_LISTING_BYTES = 64 << 10;

  private static final int MOST_SCRIPT_CHARS = 2 << 10;
  private static final int MOST_FIELDS = 64;

  /** A date's format takes this only if it takes every smaller count of (milli)seconds. */
  private static final long LATEST_EPOCH_TIME = 9_999_999_999_999L;

  private static final long EARLY_EPOCH_SECONDS = 1_000_000_000;

  /** It has one shape, so that a format which takes one such text takes the other. */
  private static final Pattern INSTANT =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\dT\\d\\d:\\d\\d:\\d\\d\\.\\d{3}Z");

  /** What any run counts as, in bytes of listings read. */
  private static final int LEAST_COST = 2 << 10;

  /** That of an update whose script gave this source, or null if it cannot have one. */
  public static @Nullable Rerun of(
      ScriptText text,
      UpdateScript.Context context,
      long ranNanos,
      ObjectNode source,
      Schema schema) {
    String params = text.params().toString();
    if (text.source().length() + params.length() > MOST_SCRIPT_CHARS || schema.next() != null) {
      return null;
    }
    var wordless = new TreeMap<String, Double>();
    SourceWalker.walk(source, "", slot -> noteIfWordless(slot, schema, wordless));
    return new Rerun(
        text.source(), params, context.index(), context.nowMillis(), wordless, ranNanos);
  }

  /** The same, where the result may differ only in the fields whose paths pass a test. */
  public Rerun confinedTo(Predicate<String> paths) {
    var fewer = new TreeMap<>(wordless);
    fewer.keySet().removeIf(paths.negate());
    return new Rerun(script, params, index, nowMillis, fewer, ranNanos);
  }

  /** Whether a run has touched only fields in which it may differ. Null stands for all. */
  public boolean covers(@Nullable Set<String> touched) {
    return touched != null && wordless.keySet().containsAll(touched);
  }

  /** Returns whether fields may lie within the slot. */
  private static boolean noteIfWordless(
      SourceWalker.Slot slot, Schema schema, Map<String, Double> found) {
    Mapped.Leaf field = schema.field(slot.path());
    if (field != null
        && field.subFields().isEmpty()
        && field.copyTo().isEmpty()
        && found.size() < MOST_FIELDS) {
      switch (field.type()) {
        case FieldType.Numeric type -> found.put(slot.path(), greatest(type));
        // Under a pattern such as yyyyMMdd, the next number may be no date.
        case FieldType.Date type
            when !slot.value().isNumber() || type.format().accepts("" + LATEST_EPOCH_TIME) ->
            found.put(slot.path(), 0.0);
        default -> {}
      }
    } else if (field == null
        && found.size() < MOST_FIELDS
        && looksLikeATime(slot.value())
        && schema.skips(slot.path())) {
      found.put(slot.path(), 0.0);
    }
    return field == null && slot.value().isObject();
  }

  /** Other values that are not mapped would only take the places of counters. */
  private static boolean looksLikeATime(JsonNode value) {
    return isInstant(value) || (isEpochTime(value) && value.doubleValue() > EARLY_EPOCH_SECONDS);
  }

  /** Every number of a smaller size fits the type. */
  private static double greatest(FieldType.Numeric type) {
    return switch (type.kind()) {
      case BYTE -> Byte.MAX_VALUE;
      case SHORT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      case LONG -> Long.MAX_VALUE / 2.0;
      case FLOAT, DOUBLE -> type.precision() == null ? Float.MAX_VALUE / 2 : 60_000;
    };
  }

  public long bytes() {
    return script.length() + params.length() + 32L * wordless.size();
  }

  /** About the work of {@link #on}, in bytes of listings read. */
  public static long cost(WriteOp op) {
    return op.rerun() == null ? 0 : Math.max(LEAST_COST, 2 * op.bytes());
  }

  /**
   * The write as its router would have made it from the stored listing. If it has no rerun, needs
   * none, or would come out otherwise than was checked, it is returned as it is.
   *
   * @param routerNanos what its router's clock shows now. With the first run's {@code ctx._now}, a
   *     script that was held up would set back the time that a later one has stored
   */
  public static WriteOp on(@Nullable Listing stored, WriteOp op, long routerNanos) {
    Rerun rerun = op.rerun();
    byte[] before = stored == null ? null : stored.source();
    byte[] checked = op.source();
    if (rerun == null
        || stored == null
        || before == null
        || checked == null
        || Math.max(before.length, checked.length)
            > Math.min(MOST_LISTING_BYTES, 2 * checked.length + LEAST_COST)
        || Versions.allow(op, stored)) {
      return op;
    }
    try {
      var script = new UpdateScript(new ScriptText(rerun.script, StrictJson.stored(rerun.params)));
      long millis = rerun.millisAt(routerNanos);
      var context = new UpdateScript.Context(rerun.index, op.id(), stored.version(), millis);
      ObjectNode old = parse(before);
      UpdateScript.Edit edit = script.run(old.deepCopy(), context, mostWork(op));
      Fields declared = op.fields();
      if (!edit.op().equals("index")
          || declared == null
          || !declared.includes(Fields.of(edit.touched(), false, null))
          // Only a scoped user's write has a basis. It could choose a name for its hash.
          || (op.basis() != null && !rerun.covers(edit.touched()))) {
        return op;
      }
      byte[] after = StrictJson.bytes(edit.source());
      return rerun.fits(parse(after), parse(checked), old, "", millis)
          ? op.rebased(stored, after)
          : op;
    } catch (RuntimeException _) {
      return op; // After the conflict, its router meets the same error, and reports it.
    }
  }

  private long millisAt(long routerNanos) {
    return nowMillis + (ranNanos == null ? 0 : Math.max(0, routerNanos - ranNanos) / Timing.MILLI);
  }

  /** A script that needs more than its write has been counted for goes back to its router. */
  private static int mostWork(WriteOp op) {
    return (int) Math.min(2 * MOST_LISTING_BYTES, 4 * cost(op));
  }

  private static ObjectNode parse(byte[] source) {
    return StrictJson.object(source, "json_parse_exception");
  }

  private boolean fits(JsonNode value, JsonNode checked, JsonNode old, String path, long millis) {
    if (value.isObject() && checked.isObject()) {
      return value.size() == checked.size()
          && value
              .propertyStream()
              .allMatch(
                  field -> {
                    String key = field.getKey();
                    return fits(
                        field.getValue(),
                        checked.path(key),
                        old.path(key),
                        SourceWalker.path(path, key),
                        millis);
                  });
    }
    Double greatest = wordless.get(path);
    if (greatest == null || checked.isMissingNode()) {
      // Decimals that are equal but spelled apart are different keywords.
      return value.equals(checked)
          && (value.isTextual() || value.toString().equals(checked.toString()));
    }
    return value.equals(checked)
        || value.equals(old)
        || (greatest == 0 && hasMovedWithTheClock(value, checked, millis - nowMillis))
        || (value.isNumber()
            && checked.isNumber()
            && value.isIntegralNumber() == checked.isIntegralNumber()
            && Math.abs(value.doubleValue()) < greatest);
  }

  /** As a date does that is made from {@code ctx._now}, as a count or as an instant's text. */
  private static boolean hasMovedWithTheClock(JsonNode value, JsonNode checked, long millis) {
    double moved = -1;
    if (isEpochTime(value)
        && isEpochTime(checked)
        && value.isIntegralNumber() == checked.isIntegralNumber()) {
      moved = value.doubleValue() - checked.doubleValue();
    } else if (isInstant(value) && isInstant(checked)) {
      moved = Instant.parse(checked.textValue()).until(Instant.parse(value.textValue())).toMillis();
    }
    return moved >= 0 && moved <= millis;
  }

  private static boolean isInstant(JsonNode value) {
    return value.isTextual() && INSTANT.matcher(value.textValue()).matches();
  }

  private static boolean isEpochTime(JsonNode value) {
    return value.isNumber() && value.doubleValue() > 0 && value.doubleValue() <= LATEST_EPOCH_TIME;
  }
}
