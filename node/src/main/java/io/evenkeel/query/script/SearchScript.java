package io.evenkeel.query.script;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.evenkeel.query.plan.Rescoring.BoostMode;
import io.evenkeel.query.plan.Script;
import io.evenkeel.runtime.HeapShare;
import io.evenkeel.schema.json.StrictJson;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A script of a search, ready to run. It is immutable. */
public final class SearchScript {
  static final int MOST_WORK = 1 << 20;
  private static final int MOST_PARAMS_CHARS = 256 << 10;

  /** What the script is to give. */
  public enum Use {
    /** A number, for which it may read {@code _score}. */
    SCORE(Type.DOUBLE),
    NUMBER(Type.DOUBLE),
    FILTER(Type.BOOLEAN),
    TEXT(Type.STRING);

    private final Type type;

    Use(Type type) {
      this.type = type;
    }
  }

  private static final int BYTES_PER_JSON_VALUE = 100;
  private static final int BYTES_PER_EXPRESSION = 128;

  /** A run that has handled more characters than this may have left long texts in its variables. */
  private static final int LITTLE_WORK = 1 << 10;

  private record Key(Script script, Use use) {}

  /** Those that have lately run. */
  private static final Cache<Key, SearchScript> RECENT =
      Caffeine.newBuilder()
          .maximumWeight(HeapShare.SCRIPTS.mostBytes())
          .<Key, SearchScript>weigher(
              (key, ready) -> (int) (paramsBytes(key.script) + ready.ownBytes))
          .softValues()
          .executor(Runnable::run)
          .build();

  private final List<Script.Field> fields;
  private final Statement body;
  private final int variables;
  private final int size;
  private final long ownBytes;
  private final Score score = new Score();
  private final BoostMode join;

  /** What {@link #join} joins to the score, or null if that is the whole script. */
  private final @Nullable Code factor;

  private SearchScript(
      String source, ObjectNode params, Use use, Function<String, Script.@Nullable Field> mapping) {
    var doc = new DocFields(mapping);
    var translator = new Translator(use.type, doc);
    translator.define("params", new Code.Constant(params, true));
    if (use == Use.SCORE) {
      translator.define("_score", score);
    }
    Parser.Parsed parsed = Parser.parse(source);
    body = translator.translate(parsed);
    fields = List.copyOf(doc.named);
    variables = translator.variables();
    size = translator.size();
    ownBytes = 4L * source.length() + (long) BYTES_PER_EXPRESSION * size + translator.foldedBytes();
    boolean readsScoreOnce = source.indexOf("_score") == source.lastIndexOf("_score");
    Code whole = readsScoreOnce && body instanceof Statement.Yield last ? last.value() : null;
    Code product = whole == null ? null : without(Operator.MULTIPLY, whole);
    factor = product != null || whole == null ? product : without(Operator.ADD, whole);
    join =
        factor == null ? BoostMode.REPLACE : product != null ? BoostMode.MULTIPLY : BoostMode.SUM;
  }

  /** Checks a request's script. The mapping gives null for a field that it lacks. */
  public static Script checked(
      ScriptText text, Use use, Function<String, Script.@Nullable Field> mapping) {
    String params = text.params().toString();
    if (params.length() > MOST_PARAMS_CHARS) {
      throw new ScriptException(
          "the [params] of a search's script are limited to " + MOST_PARAMS_CHARS + " characters");
    }
    var ready = new SearchScript(text.source(), text.params(), use, mapping);
    return new Script(text.source(), params, ready.fields);
  }

  public static SearchScript of(Script script, Use use) {
    var key = new Key(script, use);
    SearchScript ready = RECENT.getIfPresent(key);
    if (ready == null) {
      Function<String, Script.@Nullable Field> mapping =
          name ->
              script.fields().stream()
                  .filter(field -> field.name().equals(name))
                  .findFirst()
                  .orElse(null);
      ready = new SearchScript(script.source(), StrictJson.stored(script.params()), use, mapping);
      RECENT.put(key, ready);
    }
    return ready;
  }

  /** About the most memory that a script's parameters take once it is ready. */
  public static long paramsBytes(Script script) {
    String params = script.params();
    long values = 0;
    for (int i = 0; i < params.length(); i++) {
      char c = params.charAt(i);
      values += c == ',' || c == '[' || c == '{' ? 1 : 0;
    }
    return BYTES_PER_JSON_VALUE * values + 4L * params.length();
  }

  /** About the memory that the rest of it takes. */
  public long ownBytes() {
    return ownBytes;
  }

  /**
   * What is left of a sum or a product without the score, or null. Only products are regrouped,
   * since a sum's rounding can change more than its last digit.
   */
  @SuppressWarnings("ReferenceEquality") // Identity is what is meant.
  private @Nullable Code without(Operator operator, Code code) {
    if (!(code instanceof Arithmetic.OfReals both) || both.type != Type.DOUBLE) {
      return null;
    } else if (both.operator == operator && (both.left == score || both.right == score)) {
      return Arithmetic.cast(Type.DOUBLE, both.left == score ? both.right : both.left);
    } else if (operator == Operator.MULTIPLY
        && (both.operator == operator || both.operator == Operator.DIVIDE)) {
      Code rest = without(operator, both.left);
      return rest == null ? null : Arithmetic.binary(both.operator, rest, both.right);
    }
    return null;
  }

  /**
   * How a score's script joins {@code _score} to a factor that does not read it. It is {@code
   * REPLACE} if it has no such form. The query can then skip matches whose own scores are too low.
   */
  public BoostMode join() {
    return join;
  }

  /** The steps that a run takes at most, apart from its {@link Run#takeWork work} on values. */
  public int size() {
    return size;
  }

  /**
   * The range of a number's script, or of its factor, or null if it is unknown or might fail.
   *
   * @param values for each field, the range of its values, or null if the listings have none
   */
  public @Nullable Range range(@Nullable Range[] values, Range scores, boolean ofFactor) {
    var ranges = new Ranges(values, scores, variables);
    if (ofFactor && factor != null) {
      ranges.returns(factor.realRange(ranges));
    } else if (!body.run(ranges)) {
      ranges.returns(Range.of(0));
    }
    return ranges.inDoubt ? null : ranges.result;
  }

  public Run on(DocValues doc) {
    return new Run(new Frame(variables, doc, MOST_WORK));
  }

  /** Runs the script on whichever listing its values are those of. One thread at a time. */
  public final class Run {
    private final Frame frame;

    private Run(Frame frame) {
      this.frame = frame;
    }

    public double number(double ofQuery, boolean ofFactor) {
      frame.score = ofQuery;
      if (ofFactor && factor != null) {
        return factor.real(frame);
      }
      return run() ? frame.number : 0;
    }

    public boolean test() {
      return run() && Boolean.TRUE.equals(frame.result);
    }

    public String text() {
      Object result = run() ? frame.result : null;
      frame.result = null;
      return Values.string(result);
    }

    /** A sort keeps a run for each segment, so none may keep much. */
    private boolean run() {
      boolean returned = body.run(frame);
      if (frame.work > LITTLE_WORK) {
        Arrays.fill(frame.objects, null);
      }
      return returned;
    }

    /** The characters and elements that were handled since the last call. Call it for each run. */
    public int takeWork() {
      int work = (int) frame.work;
      frame.work = 0;
      return work;
    }
  }

  private static final class Score extends Code.Real {
    Score() {
      super(Type.DOUBLE, false);
    }

    @Override
    double real(Frame frame) {
      return frame.score;
    }

    @Override
    Range range(Ranges ranges) {
      return ranges.narrowed(ranges.score, type);
    }
  }
}
