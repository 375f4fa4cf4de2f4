"""Random ways to write intervals, times and numbers. Some are no value at all, and both engines must refuse those."""

UNITS = [
    ["millennia", "mil"], ["century", "centuries"], ["decade", "decs"], ["year", "years", "y", "YRS"],
    ["month", "mons", "Months"], ["week", "w"], ["day", "days", "d"], ["hour", "hours", "h", "hr"],
    ["minute", "mins", "m"], ["second", "secs", "s"], ["millisecond", "ms"], ["microseconds", "us"],
]  # fmt: skip
AMOUNTS = ["0", "1", "2", "13", "45", "100", "0.25", "0.5", "0.7", "1.5", "10.333", "2.999999", "0.0000015"]
CLOCKS = ["1:02", "1:02.5", "01:02:03", "0:00:00.000001", "25:59:59.9999995", "100:00", "1:60", "2562047:00:00"]
QUALIFIERS = ["YEAR", "MONTH", "DAY", "HOUR", "MINUTE", "SECOND", "SECOND(2)", "SECOND(0)", "YEAR TO MONTH"]
QUALIFIERS += ["DAY TO HOUR", "DAY TO MINUTE", "DAY TO SECOND(3)", "HOUR TO MINUTE", "MINUTE TO SECOND"]
DAYS = ["2024-02-29", "2023-02-29", "2024-3-10", "2024/11/03", "20240331", "01/02/03", "12-31-1999", "1/2/70"]
DAYS += ["0001-01-01", "099-06-30", "1883-11-18", "2100-07-10", "2400-03-26", "12024-10-27", "2024-13-01", "0000-01-01"]
TIMES = ["", " 00:00", " 1:30", "T02:30:00", " 12:00:00.5", " 23:59:59.9999995", " 24:00:00", " 24:00:01", " 11:59:60"]
TIMES += [" 12:15 AM", " 12:15 pm", " 1:02:03 PM", " 03:04:05.0000005"]
ZONES = [" +00", " -08", " +05:30", " -0330", " +15:59:59", " +16", " Z", " UTC", " EST", " CET", " PDT"]
ZONES += [" Europe/Helsinki", " America/New_York", " Australia/Lord_Howe", " Asia/Kolkata"]


def _sign(chance):
    return chance.choice(["", "", "", "-", "+"])


def interval(chance):
    """A whole literal, with its keyword."""
    amount, form = lambda: _sign(chance) + chance.choice(AMOUNTS), chance.random()
    if form < 0.1:
        date, time = ("".join(amount().lstrip("+") + u for u in units if chance.random() < 0.5) for units in ("YMWD", "HMS"))
        return f"INTERVAL 'P{date or '1D'}{'T' * bool(time)}{time}'"
    if form < 0.35:
        clock = _sign(chance) + chance.choice(CLOCKS[:-1])
        text = chance.choice([amount(), clock, f"{_sign(chance)}3 {clock}", f"{_sign(chance)}1-2", f"1-11 3 {clock}"])
        return f"INTERVAL '{text}' {chance.choice(['', *QUALIFIERS])}"
    chosen = sorted(chance.sample(range(len(UNITS)), chance.randint(1, 3)))
    parts = [amount() + " " + chance.choice(UNITS[unit]) for unit in chosen]
    parts += chance.choice([[], [], [amount()], [_sign(chance) + chance.choice(CLOCKS[:-1])]])
    return f"INTERVAL '{' '.join(parts)}{' ago' * (len(parts) == len(chosen) and chance.random() < 0.2)}'"


def moment(chance):
    """The text of a date or a timestamp."""
    zone = chance.choice(ZONES) if chance.random() < 0.6 else ""
    day = chance.choice(DAYS)
    # PostgreSQL's calendar starts in 4713 BC.
    return day + chance.choice(TIMES) + zone + " BC" * (chance.random() < 0.15 and not day.startswith("12024"))


def number(chance):
    """A number that may be too small, too large or too long for a decimal."""
    digits = "".join(chance.choice("0123456789") for _ in range(chance.choice([1, 3, 8, 16, 30, 50])))
    return f"{chance.randint(1, 9)}.{digits}e{chance.choice([0, -5, -20, -25, -34, -38, -60, -300, 20, 37, 38, 300])}"
