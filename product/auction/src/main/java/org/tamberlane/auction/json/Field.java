package org.tamberlane.auction.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/**
 * Every field name that some request reader acts on. The rest are skipped unseen. They are numbered from 0,
 * with no gap, because a switch on an enum takes three more dependent loads for each field that is read.
 */
public final class Field {
    public static final int NONE = -1;

    public static final int ACAT = 0;
    public static final int API = 1;
    public static final int APP = 2;
    public static final int ASSETS = 3;
    public static final int AT = 4;
    public static final int ATTS = 5;
    public static final int AUDIO = 6;
    public static final int BADV = 7;
    public static final int BANNER = 8;
    public static final int BAPP = 9;
    public static final int BATTR = 10;
    public static final int BCAT = 11;
    public static final int BIDFLOOR = 12;
    public static final int BIDFLOORCUR = 13;
    public static final int BSEAT = 14;
    public static final int BTYPE = 15;
    public static final int BUNDLE = 16;
    public static final int CAT = 17;
    public static final int CATTAX = 18;
    public static final int CITY = 19;
    public static final int COMPANIONAD = 20;
    public static final int CONSENT = 21;
    public static final int CONTENT = 22;
    public static final int COPPA = 23;
    public static final int COUNTRY = 24;
    public static final int CUR = 25;
    public static final int DATA = 26;
    public static final int DEALS = 27;
    public static final int DELIVERY = 28;
    public static final int DEVICE = 29;
    public static final int DEVICETYPE = 30;
    public static final int DISPLAYTIME = 31;
    public static final int DNT = 32;
    public static final int DOMAIN = 33;
    public static final int DOOH = 34;
    public static final int DSA = 35;
    public static final int DSAREQUIRED = 36;
    public static final int DT = 37;
    public static final int DURFLOORS = 38;
    public static final int EVENT = 39;
    public static final int EVENTTRACKERS = 40;
    public static final int EXP = 41;
    public static final int EXPDIR = 42;
    public static final int EXT = 43;
    public static final int FORMAT = 44;
    public static final int GDPR = 45;
    public static final int GENRES = 46;
    public static final int GEO = 47;
    public static final int GPC = 48;
    public static final int GPP = 49;
    public static final int GPP_SID = 50;
    public static final int GTAX = 51;
    public static final int H = 52;
    public static final int HMIN = 53;
    public static final int HRATIO = 54;
    public static final int ID = 55;
    public static final int IMG = 56;
    public static final int IMP = 57;
    public static final int IMPMULTIPLY = 58;
    public static final int IMPSPERSECOND = 59;
    public static final int IMPSPERSPOT = 60;
    public static final int LEN = 61;
    public static final int LINEARITY = 62;
    public static final int LMT = 63;
    public static final int MAXBITRATE = 64;
    public static final int MAXDUR = 65;
    public static final int MAXDURATION = 66;
    public static final int MAXSEQ = 67;
    public static final int METHODS = 68;
    public static final int MIMES = 69;
    public static final int MINBITRATE = 70;
    public static final int MINCPMPERSEC = 71;
    public static final int MINDUR = 72;
    public static final int MINDURATION = 73;
    public static final int MULTIPLIER = 74;
    public static final int NAME = 75;
    public static final int NATIVE = 76;
    public static final int OS = 77;
    public static final int PAGE = 78;
    public static final int PAGECAT = 79;
    public static final int PMP = 80;
    public static final int PODDEDUPE = 81;
    public static final int PODDUR = 82;
    public static final int PODID = 83;
    public static final int PRIVATE_AUCTION = 84;
    public static final int PROTOCOL = 85;
    public static final int PROTOCOLS = 86;
    public static final int PUBLISHER = 87;
    public static final int QTY = 88;
    public static final int REGION = 89;
    public static final int REGS = 90;
    public static final int REQUEST = 91;
    public static final int REQUEST_NATIVE = 92;
    public static final int REQUIRED = 93;
    public static final int RQDDURS = 94;
    public static final int SECTIONCAT = 95;
    public static final int SECURE = 96;
    public static final int SEGMENT = 97;
    public static final int SEGTAX = 98;
    public static final int SITE = 99;
    public static final int SKIP = 100;
    public static final int STOREURL = 101;
    public static final int TEST = 102;
    public static final int TITLE = 103;
    public static final int TMAX = 104;
    public static final int TOTALAUD = 105;
    public static final int TYPE = 106;
    public static final int USER = 107;
    public static final int US_PRIVACY = 108;
    public static final int VIDEO = 109;
    public static final int W = 110;
    public static final int WADOMAIN = 111;
    public static final int WLANG = 112;
    public static final int WLANGB = 113;
    public static final int WMIN = 114;
    public static final int WRATIO = 115;
    public static final int WSEAT = 116;
    public static final int BILLING_ID = 117;
    public static final int BUYER_CREATIVE_ID = 118;
    public static final int EXCLUDED_CREATIVES = 119;
    public static final int PUBRENDER = 120;
    public static final int BUYERUID = 121;
    public static final int EIDS = 122;
    public static final int IFA = 123;
    public static final int SOURCE = 124;
    public static final int UIDS = 125;

    public static final int BID_FEEDBACK = 126;
    public static final int CREATIVE_STATUS_CODE = 127;
    public static final int EVENT_NOTIFICATION_TOKEN = 128;
    public static final int PAYLOAD = 129;

    public static final int MINIMUM_BID_TO_WIN = 130;

    private Field() {}

    /** {@link #NONE} if no reader acts on that name. */
    public static int named(String name) {
        return FieldNames.findDecoded(
                Arrays.copyOf(name.getBytes(US_ASCII), name.length() + 2 * Long.BYTES), name.length());
    }
}
