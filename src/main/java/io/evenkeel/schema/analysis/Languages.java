package io.evenkeel.schema.analysis;

import io.evenkeel.schema.json.Options;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.de.GermanAnalyzer;
import org.apache.lucene.analysis.de.GermanLightStemFilter;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.en.EnglishMinimalStemFilter;
import org.apache.lucene.analysis.en.EnglishPossessiveFilter;
import org.apache.lucene.analysis.en.KStemFilter;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.es.SpanishAnalyzer;
import org.apache.lucene.analysis.es.SpanishLightStemFilter;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.fr.FrenchLightStemFilter;
import org.apache.lucene.analysis.fr.FrenchMinimalStemFilter;
import org.apache.lucene.analysis.it.ItalianAnalyzer;
import org.apache.lucene.analysis.it.ItalianLightStemFilter;
import org.apache.lucene.analysis.nl.DutchAnalyzer;
import org.apache.lucene.analysis.no.NorwegianAnalyzer;
import org.apache.lucene.analysis.pt.PortugueseAnalyzer;
import org.apache.lucene.analysis.pt.PortugueseLightStemFilter;
import org.apache.lucene.analysis.ru.RussianAnalyzer;
import org.apache.lucene.analysis.snowball.SnowballFilter;
import org.apache.lucene.analysis.sv.SwedishAnalyzer;

/** Language analyzers, stop words and stemmers by name. */
final class Languages {
  private record Language(
      Supplier<CharArraySet> stopWords,
      BiFunction<CharArraySet, CharArraySet, Analyzer> analyzer) {}

  private static final Map<String, Language> LANGUAGES =
      Map.of(
          "english", new Language(EnglishAnalyzer::getDefaultStopSet, EnglishAnalyzer::new),
          "french", new Language(FrenchAnalyzer::getDefaultStopSet, FrenchAnalyzer::new),
          "german", new Language(GermanAnalyzer::getDefaultStopSet, GermanAnalyzer::new),
          "spanish", new Language(SpanishAnalyzer::getDefaultStopSet, SpanishAnalyzer::new),
          "italian", new Language(ItalianAnalyzer::getDefaultStopSet, ItalianAnalyzer::new),
          "portuguese",
              new Language(PortugueseAnalyzer::getDefaultStopSet, PortugueseAnalyzer::new),
          "swedish", new Language(SwedishAnalyzer::getDefaultStopSet, SwedishAnalyzer::new),
          "norwegian", new Language(NorwegianAnalyzer::getDefaultStopSet, NorwegianAnalyzer::new),
          "dutch", new Language(DutchAnalyzer::getDefaultStopSet, DutchAnalyzer::new),
          "russian", new Language(RussianAnalyzer::getDefaultStopSet, RussianAnalyzer::new));

  private Languages() {}

  static Analyzer analyzer(String name, Options options) {
    Language language = LANGUAGES.get(name);
    if (language == null) {
      throw options.error("has not been configured, and [" + name + "] is not a built-in analyzer");
    }
    var unstemmed = new CharArraySet(options.texts("stem_exclusion"), false);
    return language.analyzer().apply(stopWords(options, "_" + name + "_"), unstemmed);
  }

  /** Reads {@code stopwords}: words, and lists named like {@code _english_}. */
  static CharArraySet stopWords(Options options, String fallback) {
    var set = new CharArraySet(16, false);
    for (String word : options.has("stopwords") ? options.texts("stopwords") : List.of(fallback)) {
      if (!word.matches("_\\w+_")) {
        set.add(word);
      } else if (!word.equals("_none_")) {
        Language language = LANGUAGES.get(word.substring(1, word.length() - 1));
        if (language == null) {
          throw options.unsupported("stopwords", word);
        }
        CharArraySet named = language.stopWords().get();
        Budget.current().make(Analyzers.WORD_BYTES * named.size());
        set.addAll(named);
      }
    }
    return set;
  }

  static UnaryOperator<TokenStream> stemmer(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "english", "porter" -> PorterStemFilter::new;
      case "light_english", "kstem" -> KStemFilter::new;
      case "minimal_english" -> EnglishMinimalStemFilter::new;
      case "possessive_english" -> EnglishPossessiveFilter::new;
      case "porter2" -> snowball("english");
      case "light_french" -> FrenchLightStemFilter::new;
      case "minimal_french" -> FrenchMinimalStemFilter::new;
      case "light_german" -> GermanLightStemFilter::new;
      case "light_spanish" -> SpanishLightStemFilter::new;
      case "light_italian" -> ItalianLightStemFilter::new;
      case "light_portuguese" -> PortugueseLightStemFilter::new;
      default -> snowball(name);
    };
  }

  static UnaryOperator<TokenStream> snowball(String name) {
    String language = name.toLowerCase(Locale.ROOT);
    if (!LANGUAGES.containsKey(language)) {
      throw new IllegalArgumentException("there is no stemmer [" + name + "]");
    }
    String stemmer = Character.toUpperCase(language.charAt(0)) + language.substring(1);
    return in -> new SnowballFilter(in, stemmer);
  }
}
