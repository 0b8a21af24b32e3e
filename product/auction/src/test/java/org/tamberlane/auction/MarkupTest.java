package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A slot's rules hold against what the markup shows, as well as against what its creative declares. */
class MarkupTest {
    private static final Map<String, String> FILES = Map.of(
            "MP4", "type=`video/mp4` delivery=`progressive` bitrate=`2000`",
            "SMALL", "type=`video/mp4; codecs=avc1` bitrate=`400`",
            "WEBM", "type=`video/webm` bitrate=`400`",
            "HLS", "type=`application/x-mpegURL` minBitrate=`300` maxBitrate=`3000`",
            "VPAID", "type=`application/javascript` apiFramework=`VPAID`",
            "MP3", "type=`audio/mpeg`");

    /** A bracket is an ad of 15 s with these files, and a numbered one is in a pod. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            [MP4]                | video/mp4                        | 'mimes':['video/mp4'],'battr':[16],'skip':0            | true
            [MP4 SKIP]           | video/mp4                        | 'mimes':['video/mp4'],'battr':[16]                     | false
            [MP4 SKIP]           | video/mp4                        | 'mimes':['video/mp4'],'skip':0                         | false
            [MP3 SKIP]           | audio/mpeg                       | 'mimes':['audio/mpeg'],'battr':[16]                    | false
            [WEBM]               | video/mp4                        | 'mimes':['video/mp4']                                  | false
            [WEBM]               | audio/mpeg                       | 'mimes':['audio/mpeg']                                 | false
            [WEBM MP4]           | video/mp4                        | 'mimes':['video/mp4']                                  | true
            [WEBM][MP4]          | video/mp4                        | 'mimes':['video/mp4'],'maxduration':15,'maxseq':1      | true
            [WEBM][WRAPPER]      | video/mp4                        | 'mimes':['video/mp4'],'linearity':1                    | true
            [VPAID]              | application/javascript           | 'mimes':['application/javascript'],'api':[7]           | false
            [VPAID]              | application/javascript           | 'mimes':['text/javascript'],'api':[2]                  | true
            [VPAID MP4]          | video/mp4 application/javascript | 'mimes':['video/mp4','application/javascript']         | true
            [VPAID MP4]          | video/mp4 application/javascript | 'mimes':['application/javascript']                     | false
            1[MP4]2[MP4]         | video/mp4                        | 'mimes':['video/mp4'],'maxduration':15                 | false
            1[MP3]2[MP3]         | audio/mpeg                       | 'mimes':['audio/mpeg'],'maxduration':29                | false
            1[MP4]2[MP4][WEBM]   | video/mp4                        | 'mimes':['video/mp4'],'maxduration':30                 | true
            1[MP4]2[MP4]         | video/mp4                        | 'mimes':['video/mp4'],'maxseq':1                       | false
            1[MP4]2[WEBM]        | video/mp4                        | 'mimes':['video/mp4']                                  | false
            1[MP4]               | video/mp4                        | 'mimes':['video/mp4'],'maxduration':15                 | true
            [OVERLAY]            | video/mp4                        | 'mimes':['video/mp4'],'linearity':1                    | false
            [OVERLAY MP4]        | video/mp4                        | 'mimes':['video/mp4'],'linearity':1                    | true
            [MP4 HLS]            | video/mp4 application/x-mpegURL  | 'mimes':['video/mp4'],'delivery':[1]                   | false
            [WRAPPER]            | video/mp4 application/x-mpegURL  | 'mimes':['video/mp4'],'delivery':[1]                   | false
            [MP4 HLS]            | video/mp4 application/x-mpegURL  | 'mimes':['application/vnd.apple.mpegurl'],'delivery':1 | true
            [MP3]                | audio/mpeg                       | 'mimes':['audio/mp3']                                  | true
            [MP3]                | audio/mp3                        | 'mimes':['Audio/MPEG; codecs=mp3']                     | true
            [MP4 WEBM]           | video/mp4 video/webm             | 'mimes':['video/mp4'],'maxbitrate':500                 | false
            [MP4 SMALL]          | video/mp4                        | 'mimes':['video/mp4'],'maxbitrate':500                 | true
            [SMALL]              | video/mp4                        | 'mimes':['video/mp4'],'minbitrate':500                 | false
            [HLS]                | application/x-mpegURL            | 'mimes':['application/x-mpegURL'],'maxbitrate':500     | true
            [MP4 COMPANION]      | video/mp4                        | 'mimes':['video/mp4'],'companionad':[]                 | false
            [MP4 COMPANION]      | video/mp4                        | 'mimes':['video/mp4'],'companionad':[{'w':1,'h':1}]    | true
            """)
    void aSpotFitsOnlyIfItsVastDoes(String ads, String mimes, String slot, boolean bids) {
        String type = mimes.startsWith("audio") ? "audio" : "video";
        assertThat(spot(type, ads, mimes).bids("'%s':{%s}".formatted(type, slot), ""))
                .isEqualTo(bids);
    }

    @Test
    void aBidDeclaresWhatTheVastShows() {
        Market market = spot("video", "1[VPAID SKIP]2[VPAID]", "application/javascript");
        market.answer("'video':{'mimes':['application/javascript'],'api':[2]}", "");
        assertThat(market.firstBid().get("attr")).hasToString("[16]");
        assertThat(market.firstBid().get("apis")).hasToString("[2]");
        assertThat(market.firstBid().get("dur").asInt()).isEqualTo(30);
    }

    @ParameterizedTest
    @CsvSource({"640, 360, 854", "854, 480, 854", "1000, 562, 1920", "1920, 1080, 1920", "640, 480, 0", "3840, 2160, 0"
    })
    void aPlayerTakesTheSmallestVideoOfItsShapeThatFillsIt(int width, int height, int bidWidth) {
        Market market = Market.withCreative(Market.VIDEO + ",'sizes':['1920x1080','854x480','320x180']");
        boolean bids = market.bids("'video':{'mimes':['video/mp4'],'w':%d,'h':%d}".formatted(width, height), "");
        assertThat(bids ? market.firstBid().get("w").asInt() : 0).isEqualTo(bidWidth);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            <script src=`mraid.js`></script>   | 'pos':1     | false
            <script src=./mraid.js></script>   | 'api':[7]   | false
            <script src=`mraid.js`></script>   | 'api':[5]   | true
            <script src=`nomraid.js`></script> | 'pos':1     | true
            <script></script>                  | 'btype':[3] | false
            <img src=x>                        | 'btype':[3] | true
            """)
    void aBannerFitsOnlyIfItsMarkupDoes(String markup, String slot, boolean bids) {
        Market market = Market.withCreative(
                Market.BANNER.replace("<img src=x>", markup.replace("`", "\\'")) + ",'banner_type':2");
        assertThat(market.bids("'banner':{'w':300,'h':250," + slot + "}", "")).isEqualTo(bids);
    }

    @ParameterizedTest
    @CsvSource({
        "a.avif, false",
        "a.HEIC, false",
        "a.webp, false",
        "a.svg, false",
        "a.jfif, true",
        "a.JPG, true",
        "a, true"
    })
    void aNativeImageHasTheTypeOfItsFileName(String name, boolean bids) {
        assertThat(Market.withCreative(Market.NATIVE.replace("a.png", name))
                        .bids("'native':{'request':{'assets':[{'id':1,'img':{'mimes':['image/jpeg']}}]}}", ""))
                .isEqualTo(bids);
    }

    private static Market spot(String type, String ads, String mimes) {
        var vast = new StringBuilder();
        for (String ad : ads.split("]")) {
            String sequence = ad.startsWith("[") ? "" : " sequence=`" + ad.charAt(0) + "`";
            vast.append("<Ad" + sequence + ">" + (ad.contains("WRAPPER") ? "<Wrapper/>" : inline(ad)) + "</Ad>");
        }
        return Market.withCreative("'type':'%s','mimes':['%s'],'duration':15,'protocol':3,'markup':'<VAST>%s</VAST>'"
                .formatted(type, mimes.replace(" ", "','"), vast.toString().replace("`", "\\'")));
    }

    private static String inline(String ad) {
        var files = new StringBuilder();
        FILES.forEach((name, file) ->
                files.append(ad.contains(name) ? "<MediaFile " + file + ">https://a.example/a</MediaFile>" : ""));
        String linear = "<Linear%s><Duration>00:00:15</Duration>%s</Linear>"
                .formatted(ad.contains("SKIP") ? " skipoffset=`00:00:05`" : "", files);
        return "<InLine>" + (files.isEmpty() ? "" : linear)
                + (ad.contains("OVERLAY") ? "<NonLinearAds><NonLinear/></NonLinearAds>" : "")
                + (ad.contains("COMPANION") ? "<CompanionAds required=`all`/>" : "")
                + "</InLine>";
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            <img src=a.avif>                         | 'text/html','image/jpeg' | false
            <IMG src=a.png><img src=seen.gif>        | 'image/jpg'              | false
            <img src=a.png><img src=seen.gif>        | 'image/png'              | true
            <img src=a.png>                          | 'image/*','image/gif'    | true
            <img src=a.png>                          | 'text/html'              | true
            <img src=/ad?id=7><img src=seen.gif>     | 'image/jpeg'             | true
            <script src=ad></script><img src=a.gif>  | 'image/jpeg'             | true
            <a href=x>Sale</a><img src=seen.gif>     | 'text/html','image/jpeg' | true
            """)
    void aBannerOfNothingButImagesNeedsOneOfAListedType(String markup, String mimes, boolean bids) {
        Market market = Market.withCreative(Market.BANNER.replace("<img src=x>", markup));
        assertThat(market.bids("'banner':{'w':300,'h':250,'mimes':[" + mimes + "]}", ""))
                .isEqualTo(bids);
    }
}
