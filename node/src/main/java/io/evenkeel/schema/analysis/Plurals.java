package io.evenkeel.schema.analysis;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.en.KStemFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.KeywordAttribute;

/**
 * Stems lower-case English as KStem does, but gives a plural the term of its singular. KStem keeps
 * the plurals that its dictionary lists, such as "years", knows few irregular ones, and guesses
 * badly at those whose singular it lacks. A change to any rule or list here needs a new {@link
 * AnalysisVersion}.
 */
final class Plurals {
  /** These end as plurals do, but mean something else without that ending. */
  private static final Set<String> NOT_PLURAL =
      words(
          """
          news goods customs means series species does goes yes whereas always perhaps sometimes
          besides towards afterwards ours yours hers theirs lens diabetes rabies measles mumps
          herpes corps revers summons sans queens wales leeds mars abdomen acumen amen bitumen carmen hymen lumen omen ramen
          regimen semen specimen stamen yemen
          """);

  private static final Map<String, String> IRREGULAR =
      pairs(
          """
          lives:life feet:foot teeth:tooth mice:mouse geese:goose halves:half calves:calf
          thieves:thief loaves:loaf wolves:wolf scarves:scarf hooves:hoof wharves:wharf
          analyses:analysis diagnoses:diagnosis prognoses:prognosis crises:crisis theses:thesis
          hypotheses:hypothesis prostheses:prosthesis syntheses:synthesis synopses:synopsis
          indices:index matrices:matrix appendices:appendix criteria:criterion
          phenomena:phenomenon curricula:curriculum memoranda:memorandum addenda:addendum
          symposia:symposium consortia:consortium alumni:alumnus syllabi:syllabus stimuli:stimulus
          formulae:formula antennae:antenna bureaux:bureau quizzes:quiz busses:bus
          monies:money childrens:child womens:woman mens:man
          ads:ad rns:rn pcs:pc tvs:tv djs:dj mous:mou ious:iou pajamas:pajama pyjamas:pyjama
          annexe:annex cabbie:cabby cabbies:cabby caddie:caddy caddies:caddy doggie:doggy
          doggies:doggy grannie:granny grannies:granny
          """);

  /** Endings that compounds keep, as in "foremen" and "midwives". */
  private static final List<Map.Entry<String, String>> IRREGULAR_ENDINGS =
      List.of(
          Map.entry("men", "man"),
          Map.entry("children", "child"),
          Map.entry("wives", "wife"),
          Map.entry("knives", "knife"),
          Map.entry("shelves", "shelf"));

  /** These add only an "s", though the rules would take "es" or "ies" off their plurals. */
  private static final Set<String> ENDING_IN_E =
      words(
          """
          ache backache bellyache earache headache heartache stomachache toothache avalanche brioche
          cache cliche cloche creche douche fiche gouache microfiche moustache mustache niche
          pastiche psyche quiche tranche axe battleaxe pickaxe poleaxe bouillabaisse crevasse
          finesse fosse impasse mousse posse bookie brickie foodie goalie hoodie indie movie newbie
          postie roadie selfie sparkie techie tradie veggie
          """);

  private static final List<String> ADDING_ES = List.of("sses", "xes", "ches", "shes", "zzes");
  private static final List<String> SINGULAR_ENDINGS = List.of("ss", "us", "is", "as", "os");

  private Plurals() {}

  static TokenStream stem(TokenStream in) {
    TokenStream stemmed = new KStemFilter(new Respelling(in, Plurals::beforeKStem, false));
    return new KStemFilter(new Respelling(stemmed, Plurals::afterKStem, true));
  }

  /** The singular where KStem would guess another, and otherwise the word. */
  private static String beforeKStem(String word) {
    String irregular = IRREGULAR.get(word);
    if (irregular != null) {
      return irregular;
    } else if (NOT_PLURAL.contains(word)) {
      return word;
    } else if (word.endsWith("ees")
        || (word.endsWith("es") && ENDING_IN_E.contains(without(word, 1)))) {
      return without(word, 1);
    } else if (word.length() > 4 && ADDING_ES.stream().anyMatch(word::endsWith)) {
      return without(word, 2);
    } else if (word.endsWith("people") && !word.equals("people")) {
      return without(word, "people".length()) + "person"; // Alone, it is seldom meant so.
    }
    for (var ending : IRREGULAR_ENDINGS) {
      if (word.endsWith(ending.getKey())) {
        return without(word, ending.getKey().length()) + ending.getValue();
      }
    }
    return word;
  }

  /** The singular of a plural that KStem has kept. Short ones are mostly names, such as AWS. */
  private static String afterKStem(String word) {
    if (word.length() <= 3
        || !word.endsWith("s")
        || !word.chars().allMatch(c -> c >= 'a' && c <= 'z')
        || SINGULAR_ENDINGS.stream().anyMatch(word::endsWith)
        || NOT_PLURAL.contains(word)) {
      return word;
    }
    return word.endsWith("ies") ? without(word, 3) + "y" : without(word, 1);
  }

  private static String without(String word, int letters) {
    return word.substring(0, word.length() - letters);
  }

  private static Set<String> words(String list) {
    return Set.of(list.strip().split("\\s+"));
  }

  private static Map<String, String> pairs(String list) {
    return words(list).stream()
        .map(pair -> pair.split(":", 2))
        .collect(Collectors.toUnmodifiableMap(pair -> pair[0], pair -> pair[1]));
  }

  private static final class Respelling extends TokenFilter {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final KeywordAttribute keyword = addAttribute(KeywordAttribute.class);
    private final UnaryOperator<String> rule;
    private final boolean endsOthers;

    /** With {@code endsOthers}, a word that the rule leaves is stemmed no further. */
    Respelling(TokenStream in, UnaryOperator<String> rule, boolean endsOthers) {
      super(in);
      this.rule = rule;
      this.endsOthers = endsOthers;
    }

    @Override
    public boolean incrementToken() throws IOException {
      if (!input.incrementToken()) {
        return false;
      }
      String word = term.toString();
      String respelled = rule.apply(word);
      term.setEmpty().append(respelled);
      keyword.setKeyword(endsOthers && respelled.equals(word));
      return true;
    }
  }
}
