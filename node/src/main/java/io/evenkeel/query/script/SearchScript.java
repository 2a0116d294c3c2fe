package io.evenkeel.query.script;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.plan.Rescoring.BoostMode;
import io.evenkeel.query.plan.Script;
import io.evenkeel.schema.json.StrictJson;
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

  private record Known(Script script, Use use, SearchScript ready) {}

  /** The last few that servers have run, by their hashes. Threads race for a place harmlessly. */
  private static final @Nullable Known[] RECENT = new Known[32];

  private final List<Script.Field> fields;
  private final Statement body;
  private final int variables;
  private final int size;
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
    int place = (31 * script.hashCode() + use.name().hashCode()) & (RECENT.length - 1);
    Known known = RECENT[place];
    if (known == null || known.use != use || !known.script.equals(script)) {
      Function<String, Script.@Nullable Field> mapping =
          name ->
              script.fields().stream()
                  .filter(field -> field.name().equals(name))
                  .findFirst()
                  .orElse(null);
      var ready =
          new SearchScript(script.source(), StrictJson.stored(script.params()), use, mapping);
      known = new Known(script, use, ready);
      RECENT[place] = known;
    }
    return known.ready;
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
      return body.run(frame) ? frame.number : 0;
    }

    public boolean test() {
      return body.run(frame) && Boolean.TRUE.equals(frame.result);
    }

    public String text() {
      return Values.string(body.run(frame) ? frame.result : null);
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
