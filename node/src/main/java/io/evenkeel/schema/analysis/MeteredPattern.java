package io.evenkeel.schema.analysis;

import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * A user's regular expression, which may take any time and make any amount of text. Java's matcher
 * cannot be stopped, and Lucene's filters give it a text that cannot count. So each text is first
 * matched here, at the {@link Budget}'s expense, and Lucene gets it only if that ends. Thread-safe.
 */
final class MeteredPattern {
  private static final int CHARS_PER_STEP = 64;

  /** The start of a pattern that first takes all it can of a line, with any flags in group 1. */
  private static final Pattern WHOLE_LINE =
      Pattern.compile("((?:\\(\\?[imsdu]+\\))?)(?:\\.[*+]|\\(\\.[*+]\\))(?![?*+{])");

  private static final Pattern REFERENCE_OR_QUOTE = Pattern.compile("\\\\[1-9kQ]");

  /** What a sign such as a bracket or a bar can take, with its ticks, once it is compiled. */
  private static final long SIGN_BYTES = 256;

  /**
   * How deep the matcher may call itself. Calls are counted, since the bytes that they take depend
   * on what has been compiled. Twice as many fit in a stored listing's stack, with none compiled.
   */
  private static final int MOST_CALLS = 1_000_000;

  private static final int STEPS_PER_COUNTED_CALL = 4;

  private static final StackWalker STACK =
      StackWalker.getInstance(
          Set.of(StackWalker.Option.RETAIN_CLASS_REFERENCE, StackWalker.Option.DROP_METHOD_INFO));

  static {
    var _ = openCalls(); // Loads its classes now, as a nearly full stack would leave them broken.
  }

  private final Pattern pattern;
  private final Pattern ticking;

  /** So many reads and ticks cannot add over {@link #MOST_CALLS}, as a call takes a character. */
  private final long readsPerCount;

  /** What a character or a tick costs. A long class, for one, takes long to test. */
  private final long stepsEach;

  MeteredPattern(String source) {
    Budget.current().step((long) source.length() * source.length() / CHARS_PER_STEP);
    Budget.current()
        .make(SIGN_BYTES * source.chars().filter(c -> !Character.isLetterOrDigit(c)).count());
    var _ = compile(source); // Its mistakes are reported as it was given.
    String tried = withoutVainStarts(source);
    pattern = compile(tried);
    var ticks = new Ticks(tried);
    if (!ticks.isExact() && !Budget.current().isForStored()) {
      throw new IllegalArgumentException("a pattern cannot use [\\b{g}]");
    }
    ticking = compile(ticks.pattern());
    stepsEach = 1 + ticks.longestStretch() / CHARS_PER_STEP;
    readsPerCount = Math.max(1, MOST_CALLS / (ticks.longestStretch() + Ticks.TICK.length()));
  }

  /**
   * If {@code .*notice} fails at the start of a line, it fails all along it. Java would try each
   * place, which takes the square of the line's length, so those are ruled out. No match changes.
   */
  private static String withoutVainStarts(String source) {
    Matcher start = WHOLE_LINE.matcher(source);
    if (!start.lookingAt()
        || REFERENCE_OR_QUOTE.matcher(source).find()
        || new Ticks(source).hasOuterBar()) {
      return source;
    }
    return start.group(1) + "(?:\\G|(?<!.))" + source.substring(start.end(1));
  }

  /** Java takes a full stack for bad syntax, though another node may have room. */
  static Pattern compile(String source) {
    try {
      return Pattern.compile(source);
    } catch (PatternSyntaxException e) {
      if (e.getDescription().startsWith("Stack overflow")) {
        throw new StackOverflowError(e.getDescription());
      }
      throw e;
    }
  }

  Pattern pattern() {
    return pattern;
  }

  /** Charges for finding every match. */
  void chargeFinding(Budget budget, CharSequence text) {
    Matcher matches = matcher(budget, text);
    while (matches.find()) {
      budget.step(1 + matches.groupCount());
    }
  }

  /** Charges for replacing every match, or only the first. */
  void chargeReplacing(Budget budget, CharSequence text, String replacement, boolean all) {
    Matcher matches = matcher(budget, text);
    long references = replacement.chars().filter(c -> c == '$').count();
    var out = new StringBuilder();
    int end = 0;
    for (boolean more = true; more && matches.find(); more = all) {
      budget.step(1L + matches.groupCount() + replacement.length());
      budget.needRoomFor(Character.BYTES * references * longestGroup(matches));
      out.setLength(0);
      matches.appendReplacement(out, replacement);
      int added = out.length() - (matches.end() - end);
      budget.make(MeteredText.ADDED_CHAR_BYTES * (added < 0 ? 1L : added));
      end = matches.end();
    }
  }

  private static int longestGroup(Matcher match) {
    int longest = 0;
    for (int group = 0; group <= match.groupCount(); group++) {
      longest = Math.max(longest, match.end(group) - match.start(group));
    }
    return longest;
  }

  /** With transparent bounds, each tick asks for the text's length. */
  Matcher matcher(Budget budget, CharSequence text) {
    budget.step(stepsEach * text.length());
    return ticking.matcher(new Counting(text, budget)).useTransparentBounds(true);
  }

  /** Those of the matcher that has called this class. */
  private static long openCalls() {
    return STACK.walk(
        frames ->
            frames
                .map(StackWalker.StackFrame::getDeclaringClass)
                .dropWhile(type -> type.getNestHost() == MeteredPattern.class)
                .takeWhile(type -> type.getPackageName().equals(Pattern.class.getPackageName()))
                .count());
  }

  private final class Counting implements CharSequence {
    private final CharSequence text;
    private final Budget budget;
    private long readsUntilCount = readsPerCount;

    Counting(CharSequence text, Budget budget) {
      this.text = text;
      this.budget = budget;
    }

    @Override
    public int length() {
      chargeRead();
      return text.length();
    }

    @Override
    public char charAt(int index) {
      chargeRead();
      return text.charAt(index);
    }

    private void chargeRead() {
      budget.step(stepsEach);
      if (--readsUntilCount == 0) {
        readsUntilCount = readsPerCount;
        long calls = openCalls();
        if (calls > MOST_CALLS) {
          throw budget.tooDeep();
        }
        budget.step(STEPS_PER_COUNTED_CALL * calls);
      }
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      budget.step(end - start);
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      budget.step(text.length());
      return text.toString();
    }
  }
}
